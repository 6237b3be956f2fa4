/* N voters and S standbys swap votes, while disks are lost, leaders change and the power fails.
 *
 * There is one log, since the first election that would begin a second breaks a property. Its places are numbered: 2k is
 * the k'th change of the voters, and 2k+1 is a write after it. Only the latest write is kept apart from its change.
 * What rejoin.pml checks is taken as given: a member whose disk is lost neither acknowledges nor votes in an
 * ordinary election until it has caught up, and a leader that has been replaced commits nothing.
 *
 * Elections are not steps. In every state, checkElections tries all that could be held then, under every roster that
 * there has been, and gives the environment the best of everything that it controls:
 *
 *   - Any members may have restarted, or all of them, as in a power cut. Any may be cut off.
 *   - A member may not have learned that the last change in its log is committed, or may know of any later roster.
 *   - A lost disk is empty, or is any earlier copy, whichever does most harm.
 *
 * What a standby says is taken to be true at the time of the election, although real reports can be late. rejoin's evidenceOfSwaps
 * makes up for that: each voter needs a report that is later than its own start, and so one has a report from after the last loss.
 *
 * At most LOST voters have lost disks at once. Any number of standbys may, former voters included. With SUDDEN, disks are
 * lost only just before an election, which leaves far fewer states. Until then a lost disk is much like a member that lags.
 *
 * An empty replica in the place of a machine that is gone is one such lost disk, and the unanimous election that it
 * completes is one that checkElections tries. So it safely ends the wait after a power cut exactly when the empty replicas and
 * the old disks together are a minority of the voters: no write is lost with LOST=F, and one is with LOST=F+1. */

#ifndef N
#define N 3
#endif
#ifndef S
#define S 2
#endif
#ifndef CHANGES
#define CHANGES 4 /* a swap takes two */
#endif
#define M (N + S)
#define F ((N - 1) / 2)
#ifndef LOST
#define LOST F
#endif

#define NOBODY 255
#define BIT(i) (1 << (i))
#define IN(set, i) (((set) & BIT(i)) != 0)
#define NIBBLE(n) ((n & 1) + (n >> 1 & 1) + (n >> 2 & 1) + (n >> 3 & 1))
#define COUNT(set) (NIBBLE((set)) + NIBBLE((set) >> 4))
#define QUORUM(set) (COUNT(set) / 2 + 1)

byte voters[CHANGES + 1]; /* after each change */
byte latest;              /* change that is committed */
bool pending;             /* the leader has logged the next one */
bool wrote;               /* a write has been committed since the latest */
byte has[M];              /* the end of each member's log, and 0 if its disk is lost */
byte lost;

/* The roster's record of the swap under way, and of how many swaps in a row each voter has missed. */
byte from = NOBODY, to = NOBODY;
byte missed[M];
byte missing; /* those whom the pending demotion counts as having missed this one */

hidden byte i, j, r, best, count, holders, behind, unheard;
hidden byte blocked, allowed;
hidden short gone;

/* The properties. */
bool committedEntryLost, toleratesFewer, swapForgotten, swappedBack;

#define NOW voters[latest]
#define COMMITTED (2 * latest + wrote)
#define PROMOTED (to != NOBODY && IN(NOW, to))
/* A disk that goes while a promotion is pending counts against the larger set. */
#define COUNTED (pending -> NOW | voters[latest + 1] : NOW)

/* A replica that has logged change r+2 knows that r+1 is committed, and neither campaigns under roster r nor vouches for it. */
#ifdef BUG_ANY_ROSTER
#define MAY_GO_BY(r, end) true
#else
#define MAY_GO_BY(r, end) ((end) / 2 <= r + 1)
#endif

inline checkOrdinaryElection() {
	count = 0;
	for (i : 0 .. M - 1) {
		count = count + (IN(voters[r] & ~lost, i) && has[i] < COMMITTED && MAY_GO_BY(r, has[i]))
	}
	committedEntryLost = committedEntryLost || count >= QUORUM(voters[r])
}

/* Every voter of roster r takes part. A standby that knows of a later roster would tell them, so it must be cut off. */
inline checkUnanimousElection() {
	best = 2 * r; /* they wait if all their logs are older than their roster */
	unheard = 0;
	for (i : 0 .. M - 1) {
		best = (IN(voters[r] & ~gone, i) && has[i] > best -> has[i] : best);
		unheard = unheard | (!IN(voters[r] | gone, i) && !MAY_GO_BY(r, has[i]) -> BIT(i) : 0)
	}
	blocked = !MAY_GO_BY(r, best);
#ifndef BUG_PROMOTED_NOT_AWAITED
	blocked = blocked || r < latest && best / 2 > r && (voters[r + 1] & unheard) != 0;
#endif
#ifndef BUG_STANDBYS_NOT_AWAITED
	blocked = blocked || 2 * COUNT(unheard) >= COUNT(voters[r]);
#endif
	if
	:: !blocked && best < COMMITTED ->
		printf("with disks %d lost, the voters of roster %d elect a leader whose log ends at %d, of %d\n", gone, r, best, COMMITTED);
		committedEntryLost = true
	:: else
	fi
}

inline checkElections() {
	for (r : 0 .. latest) {
		checkOrdinaryElection();
#ifdef SUDDEN
		for (gone : 0 .. BIT(M) - 1) {
			if
			:: (gone | COUNTED) == BIT(M) - 1 && COUNT(gone & COUNTED) == LOST -> checkUnanimousElection()
			:: else
			fi
		}
#else
		gone = lost;
		checkUnanimousElection()
#endif
	}
	assert(!committedEntryLost);
	toleratesFewer = (COUNT(NOW) - 1) / 2 < F || COUNT(lost & NOW) > LOST;
	assert(!toleratesFewer);
	/* Whoever leads can tell from the roster what is left to do. */
	swapForgotten = COUNT(NOW) != N && from == NOBODY;
	assert(!swapForgotten)
}

inline findHolders(place) {
	holders = 0;
	for (i : 0 .. M - 1) {
		holders = holders | (has[i] >= place && !IN(lost, i) -> BIT(i) : 0)
	}
}

inline propose(next) {
	voters[latest + 1] = next;
	pending = true;
	printf("change %d is logged: voters %d\n", latest + 1, next)
}

inline promote() {
#ifdef BUG_DEMOTE_FIRST
	propose(NOW & ~BIT(from))
#else
	propose(NOW | BIT(to))
#endif
}

/* The rule of members.FinishSwap. Of the voters that stay, at most F-j may have missed the last j swaps, this one included. */
inline demoteIfAllowed() {
	findHolders(2 * latest);
	behind = NOW & ~BIT(from) & ~holders;
	allowed = true;
	for (j : 1 .. F) {
		count = 0;
		for (i : 0 .. M - 1) {
			count = count + (IN(behind, i) && missed[i] + 1 >= j)
		}
#if defined(BUG_DEMOTE_AT_ONCE)
#elif defined(BUG_MISSED_SWAPS_FORGOTTEN)
		allowed = allowed && count <= F - 1
#else
		allowed = allowed && count <= F - j
#endif
	}
	if
	:: allowed -> missing = behind; propose(NOW & ~BIT(from))
	:: else
	fi
}

inline commitIfHeld() {
	findHolders(2 * latest + 2);
	if
	:: COUNT(holders & NOW) >= QUORUM(NOW) ->
		for (i : 0 .. M - 1) {
			has[i] = has[i] & ~1
		}
		latest++;
		pending = false;
		wrote = false;
		printf("change %d is committed\n", latest);
		if
		:: COUNT(NOW) == N -> /* the swap is finished, or abandoned */
			for (i : 0 .. M - 1) {
				missed[i] = (IN(NOW, from) -> missed[i] : (IN(missing, i) -> missed[i] + 1 : 0))
			}
			from = NOBODY;
			to = NOBODY;
			missing = 0
		:: else
		fi
	:: else
	fi
}

/* A new leader that has the pending change commits it like the last one. So this is for a leader that lacks it. */
inline electWithoutPending() {
	findHolders(2 * latest + 2);
	if
	:: COUNT(NOW & ~holders) >= QUORUM(NOW) ->
		for (i : 0 .. M - 1) {
			has[i] = (IN(holders, i) -> COMMITTED : has[i])
		}
		voters[latest + 1] = 0;
		pending = false;
		missing = 0;
		printf("a new leader drops change %d\n", latest + 1);
#ifdef BUG_INTENT_IN_MEMORY
		from = NOBODY;
		to = NOBODY
#endif
	:: else
	fi
}

/* A leader counts by the roster before until it has applied a change, so that one may commit a write too. */
inline write() {
	findHolders(2 * latest);
	holders = holders & subset;
	if
	:: holders == subset && COUNT(subset) == quorum ->
		for (i : 0 .. M - 1) {
			has[i] = (IN(holders, i) -> 2 * latest + 1 : has[i])
		}
		wrote = true;
		printf("a write is committed on %d\n", holders)
	:: else
	fi
}

#ifdef BUG_PROMOTE_UNCONFIRMED
#define IN_STEP(m) true
#else
#define IN_STEP(m) (!IN(lost, m) && has[m] >= COMMITTED)
#endif

#ifdef QUIET /* the changes themselves are the only entries that can be lost */
#define WRITES false
#else
#define WRITES true
#endif

#ifdef SUDDEN
#define MAY_LOSE false
#else
#define MAY_LOSE true
#endif

#define MEMBER(m) \
	:: d_step { MAY_LOSE && m < M && !IN(lost, m) && COUNT((lost | BIT(m)) & COUNTED) <= LOST -> \
		lost = lost | BIT(m); has[m % M] = 0; printf("%d loses its disk\n", m) } \
	:: d_step { m < M && (IN(lost, m) || has[m % M] < COMMITTED) -> \
		lost = lost & ~BIT(m); has[m % M] = COMMITTED; printf("%d catches up\n", m) } \
	:: d_step { m < M && pending && !IN(lost, m) && has[m % M] == COMMITTED -> \
		has[m % M] = 2 * latest + 2; printf("%d logs the change\n", m) } \
	:: d_step { m < M && !pending && missed[m % M] > 0 && !IN(lost, m) && has[m % M] >= 2 * latest -> missed[m % M] = 0 }

/* Leaves out the members of a subset in order, so that each quorum is reached once. */
#define DROP(m) :: COUNT(subset) > quorum && IN(subset, m) && m >= dropped -> subset = subset & ~BIT(m); dropped = m

active proctype cluster() {
	byte subset, quorum, dropped;
	voters[0] = BIT(N) - 1;
	do
	:: d_step { checkElections() }
	MEMBER(0) MEMBER(1) MEMBER(2) MEMBER(3) MEMBER(4) MEMBER(5) MEMBER(6) MEMBER(7)
	:: atomic { /* The intent is committed. The members are alike at first, so the first swap may as well be of these two. */
		from == NOBODY && latest + 2 <= CHANGES ->
		select (from : 0 .. M - 1);
		select (to : 0 .. M - 1);
		if
		:: IN(NOW, from) && !IN(NOW, to) && (latest > 0 || from == 0 && to == N) -> printf("%d is to take the vote of %d\n", to, from)
		:: else -> from = NOBODY; to = NOBODY
		fi
	}
	:: d_step { from != NOBODY && !pending && !PROMOTED && IN_STEP(to) -> promote() }
	:: d_step { from != NOBODY && !pending && !PROMOTED -> from = NOBODY; to = NOBODY }
	:: d_step { !pending && PROMOTED -> demoteIfAllowed() }
	:: d_step { !pending && PROMOTED -> propose(NOW & ~BIT(to)) } /* the swap is abandoned */
	:: d_step { pending -> commitIfHeld() }
	:: d_step { pending -> electWithoutPending() }
	:: atomic {
		WRITES && !pending && !wrote ->
		if :: subset = NOW :: subset = voters[latest - (latest > 0)] fi;
		quorum = QUORUM(subset);
		do
		DROP(0) DROP(1) DROP(2) DROP(3) DROP(4) DROP(5) DROP(6) DROP(7)
		:: else -> break
		od;
		d_step { write(); subset = 0; quorum = 0; dropped = 0 }
	}
#ifdef WITNESS
	:: d_step { latest == 4 && NOW == voters[0] && voters[2] != NOW -> swappedBack = true; assert(!swappedBack) }
#endif
	od
}

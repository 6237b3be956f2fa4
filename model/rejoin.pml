/*
 * Steadyhand's elections, rejoining, and return from a power cut: in internal/core,
 * packages rejoin and election, and replica's consensus.go, walqueue.go, fetcher.go and leader.go.
 * With RECORDS, also record.go, marks.go and epochs.go: see resume.pml.
 * With DIRECT, followers count acknowledgements and poll for reads too (internal/core/replication/direct).
 * journal/rejoin.md says what is abstracted, and why that hides no violation.
 *
 * There are no message queues. A grant or an acknowledgement is tallied when it is sent and
 * stays tallied whatever becomes of its sender, and whatever a leader could have sent can
 * arrive at any later time, or never. That covers loss (so fencing), delay and duplication.
 * There are no timers either: anyone who may campaign may do so at any moment.
 */

#ifndef N
#define N 3         /* replicas, at most 5 */
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 3 /* won or not, at most 5 */
#endif
#ifndef TERMS
#define TERMS CAMPAIGNS
#endif
#ifndef ENTRIES
#define ENTRIES 2   /* proposed by all leaders together, at most 5 */
#endif

#define QUORUM (N / 2 + 1)

/* The rules. Each BUG_ switch breaks one, and the search must then find a violation. */

#ifdef BUG_MAJORITY_LOST
#define MAY_LOSE QUORUM
#else
#define MAY_LOSE (N - QUORUM)
#endif

#if defined(BUG_UNCONFIRMED_VOTE)
#define mayVote(i) true
#elif defined(BUG_ADMITTED_VOTE)
#define mayVote(i) (r[i].standing != UNCONFIRMED)
#else
#define mayVote(i) (r[i].standing == CONFIRMED)
#endif

#ifdef BUG_UNCONFIRMED_ACK
#define mayAck(i) true
#else
#define mayAck(i) (r[i].standing != UNCONFIRMED)
#endif

#if defined(BUG_ALL_BUT_ONE)
#define unanimity(c) (N - 1)
#elif defined(BUG_MAJORITY_FOUNDS)
#define unanimity(c) (campaign[c].tip == 0 -> QUORUM : N)
#else
#define unanimity(c) N
#endif

#ifdef BUG_ADMIT_WITHOUT_UNANIMITY
#define mayAdmit(c) true
#define admits(c, i) has(r[i].asked, c)
#else
#define mayAdmit(c) campaign[c].unanimous
#define admits(c, i) has(r[i].asked & r[i].granted, c)
#endif

/*
 * An entry confirms a run if it names it, or if the run is admitted and the entry is of that
 * term or later. Either way it was proposed after the run began (elect checks the second case),
 * and here that is enough.
 */
#ifdef BUG_OLD_ENTRY_CONFIRMS
#define confirms(e, i) true
#else
#define confirms(e, i) (e > r[i].bootedAt)
#endif

/* A follower goes on counting in a term whose leader is gone. */
#ifdef DIRECT
#define FOLLOWERS_COUNT true
#else
#define FOLLOWERS_COUNT false
#endif
#define counted(c) (FOLLOWERS_COUNT || campaign[c].live)

#ifdef BUG_OLD_TERM_COUNTS
#define countsIn(e, c) true
#else
#define countsIn(e, c) (entry[e].term == campaign[c].term)
#endif

#define UNCONFIRMED 0
#define ADMITTED    1
#define CONFIRMED   2

/* Entries and campaigns are numbered from 1 as they are made. A set of either is a bit mask. */
#define only(n)     (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)

/* Entries form a tree, so a log is named by its last entry. Entry 0 is the empty log. */
typedef Entry {
	byte path;        /* itself and all before it */
	byte term;
#ifdef RECORDS
	byte floors; byte floorTerm; /* the leader's, as in Record */
#endif
	byte committedIn  /* the term of the leader that first committed it */
}
#define holds(log, e) ((e) == 0 || has(entry[log].path, e))
#define asGood(a, b)  (entry[a].term > entry[b].term || entry[a].term == entry[b].term && (a) >= (b))

typedef Campaign {
	byte term;
	byte tip;         /* the candidate's log, and then the leader's, in memory */
	byte earlier;     /* the same replica's campaigns before this one */
	bit unanimous;
	bit won;
#ifdef PROGRESS
	bit needed;       /* no quorum had only restarted when it began */
#endif
	bit live          /* its run has neither ended nor moved on */
}

/* What a machine keeps in memory of a member's runs. */
typedef Record {
	bit held;         /* there is one, and the disk agrees with it */
	byte reached;     /* the best log that it has had while confirmed */
	byte floors;      /* entries that it knows to have set a floor */
	byte floorTerm    /* the floor for everyone: its latest unanimous vote */
}

/* No field names a replica, so that states which differ only by names can be merged. */
typedef Replica {
	/* On disk. */
	byte term;
	byte vote;        /* a campaign */
	byte log;
	byte whole;
	/* In memory. */
	byte standing;
	byte bootedAt;    /* how many entries had been proposed when this run began */
	byte running;     /* its live campaign */
	byte asked;       /* campaigns whose request is addressed to this run */
	/* What others have been told, by this run or an earlier one. */
	byte granted;     /* campaigns */
	byte acked;       /* entries: the leader's Match */
	byte echoed;      /* deposed leaders whose heartbeat it could answer */
#ifdef RECORDS
	Record here;
	Record left;      /* on a machine that it has moved away from, */
	byte leftTerm; byte leftVote; byte leftLog; /* with the disk as it then was */
	byte flooredBy;   /* entries that set a floor for this member */
	bit resumed;      /* confirmed by its record, and not yet by an entry */
	bit intact;       /* with PROGRESS: it has caught up, and suffered only restarts since */
#endif
	/* What no replica knows. */
	byte lost;        /* wiped or rolled back, and not confirmed since */
	byte campaigns
}

Entry entry[ENTRIES + 1];
Campaign campaign[CAMPAIGNS + 1];
Replica r[N];
byte entries, campaigns;
byte committed;       /* the last committed entry */
byte lostDisks;
#ifdef WITNESS
bit powerWasCut;
#endif

#define leading(i)  campaign[r[i].running].won
#define inMemory(i) (leading(i) -> campaign[r[i].running].tip : r[i].log)

/* The step that was chosen, and its arguments. All are zero between steps. */
mtype = { Restart, LoseDisk, Stand, StandUnanimously, Grant, Propose, Append, Pull, Respawn, CopyBack, Move, Return, Resume, FailRisk };
mtype step;
byte who, x, y;

hidden byte j, k, e, n, m, spare;
/* The properties have names so that a violation says which it is. */
hidden byte twoLeadersInATerm, committedEntryLost, foundedAgain, staleRead;
hidden byte falseMatch, oldEntryConfirms, needsOperator, recovered;

#define EACH_REPLICA(v)  for (v : 0 .. N - 1)
#define EACH_CAMPAIGN(v) for (v : 1 .. campaigns)
#define EACH_ENTRY(v)    for (v : 1 .. entries)
#define WHEN(guard, action) if :: guard -> action :: else fi
#define COUNT(total, condition) total = 0; EACH_REPLICA(j) { total = total + (condition) }
#ifdef ONLY /* names the one property to check */
#define NEVER(name, condition) name = (condition); assert(!ONLY)
#else
#define NEVER(name, condition) name = (condition); assert(!name)
#endif

#ifdef RECORDS
#include "resume.pml"
#else
#define dropRecord()        skip
#define recordVote(c)       skip
#define recordWin(c)        skip
#define recordStand()       skip
#define recordAppend(last)  skip
#define recordCopy(last)    skip
#define recordEntry(i, e)   skip
#define checkProgress()     skip
#define unanimityIsNeeded   true
#define recordProposal()    skip
#define recordLogs()        skip
#define endResumption(i)    skip
#define awaitsEntry(i)      (r[i].standing != CONFIRMED)
#define key3(i)             0
#define key4(i)             0
#define SWAP_RECORDS        skip
#endif

inline closeBallot(ballot) {
	EACH_REPLICA(j) { r[j].asked = r[j].asked & ~only(ballot); r[j].granted = r[j].granted & ~only(ballot) }
}

/* A candidate's or leader's tallies go with it. A grant to an earlier run is ignored. */
inline endCampaign() {
	k = r[who].running;
	if
	:: k != 0 && campaign[k].won && !FOLLOWERS_COUNT ->
		EACH_REPLICA(j) {
			r[j].echoed = r[j].echoed & ~only(k);
			EACH_ENTRY(e) { WHEN(entry[e].term == campaign[k].term, r[j].acked = r[j].acked & ~only(e)) }
		}
	:: k != 0 && !campaign[k].won -> closeBallot(k); campaign[k].tip = 0
	:: else
	fi;
	campaign[k].live = false; campaign[k].unanimous = false; campaign[k].earlier = 0;
	r[who].running = 0
}

/* The log is written in order, so a former leader's entries are durable before its next word. */
inline follow(newTerm) {
	r[who].log = inMemory(who);
	endCampaign();
	WHEN(newTerm > r[who].term, r[who].term = newTerm; r[who].vote = 0)
}

inline restart() {
	endCampaign();
	r[who].standing = UNCONFIRMED; r[who].bootedAt = entries; r[who].asked = 0;
	endResumption(who)
}

/* The disk goes back to any log that ever existed, and forgets as much else as it can. */
inline loseDisk(to) {
	restart();
	r[who].log = to; r[who].term = entry[to].term; r[who].vote = 0; r[who].whole = (to != 0);
	WHEN(!r[who].lost, r[who].lost = true; lostDisks++)
}

inline stand(inTerm, all) {
	follow(inTerm);
	campaigns++;
	campaign[campaigns].term = inTerm; campaign[campaigns].tip = r[who].log;
	campaign[campaigns].unanimous = all; campaign[campaigns].live = true;
	campaign[campaigns].earlier = r[who].campaigns;
	r[who].campaigns = r[who].campaigns | only(campaigns);
	r[who].running = campaigns; r[who].vote = campaigns;
	r[who].granted = r[who].granted | only(campaigns);
	EACH_REPLICA(j) { WHEN(mayAdmit(campaigns), r[j].asked = r[j].asked | only(campaigns)) };
	WHEN(all && r[who].log == 0, r[who].whole = true);
	recordStand()
}

inline grant(c) {
	follow(campaign[c].term);
	WHEN(campaign[c].unanimous && campaign[c].tip == 0 && has(r[who].asked, c), r[who].whole = true);
	r[who].vote = c; r[who].granted = r[who].granted | only(c);
	recordVote(c)
}

/* The entry is only in the leader's memory. Its own disk takes it by an Append, like any other. */
inline propose(office) {
	entries++;
	entry[entries].term = campaign[office].term;
	entry[entries].path = entry[campaign[office].tip].path | only(entries);
	campaign[office].tip = entries;
	recordProposal()
}

inline append(c, last) {
	WHEN(r[who].running != c, follow(campaign[c].term));
	recordAppend(last);
	WHEN(!holds(r[who].log, last), r[who].log = last);
	EACH_ENTRY(e) {
		WHEN(counted(c) && holds(last, e) && countsIn(e, c),
			r[who].acked = r[who].acked | only(e))
	}
}

/* Committed entries come from any donor, with a term no older than the donor's. */
inline pull(last) {
	follow(entry[last].committedIn);
	recordCopy(last);
	WHEN(!holds(r[who].log, last), r[who].log = last)
}

/* What follows from a step happens at once. A replica that is slow to use it is covered too. */

inline elect(c) {
	NEVER(foundedAgain, campaign[c].tip == 0 && committed != 0 && campaign[c].term >= entry[committed].term);
	EACH_CAMPAIGN(m) { NEVER(twoLeadersInATerm, campaign[m].won && campaign[m].term == campaign[c].term) };
	EACH_REPLICA(j) {
		if
		:: r[j].standing == UNCONFIRMED && admits(c, j) ->
			r[j].standing = ADMITTED;
			EACH_ENTRY(e) { NEVER(oldEntryConfirms, e <= r[j].bootedAt && entry[e].term >= campaign[c].term) }
		:: else
		fi
	};
	recordWin(c);
	campaign[c].won = true; campaign[c].unanimous = false; campaign[c].earlier = 0;
	closeBallot(c)
}

inline countVotes() {
	EACH_CAMPAIGN(k) {
		if
		:: campaign[k].live && !campaign[k].won ->
			COUNT(n, has(r[j].granted, k));
			WHEN(n >= (campaign[k].unanimous -> unanimity(k) : QUORUM), elect(k))
		:: else
		fi
	}
}

inline countAcks() {
	EACH_ENTRY(e) {
		COUNT(n, has(r[j].acked, e));
		if
		:: n >= QUORUM && !holds(committed, e) ->
			NEVER(committedEntryLost, !holds(e, committed));
			committed = e;
			EACH_ENTRY(m) { WHEN(holds(e, m) && entry[m].committedIn == 0, entry[m].committedIn = entry[e].term) }
		:: else
		fi
	}
}

inline confirmRuns() {
	EACH_REPLICA(j) {
		EACH_ENTRY(e) {
			if
			:: awaitsEntry(j) && confirms(e, j) && holds(r[j].log, e) &&
			   holds(committed, e) && r[j].term >= entry[e].committedIn ->
				r[j].standing = CONFIRMED; r[j].bootedAt = 0; r[j].whole = true;
				lostDisks = lostDisks - r[j].lost; r[j].lost = false;
				recordEntry(j, e); endResumption(j)
			:: else
			fi
		}
	}
}

inline checkLeaders() {
	EACH_CAMPAIGN(k) {
		if
		:: campaign[k].won ->
			EACH_ENTRY(e) {
				NEVER(committedEntryLost, holds(committed, e) && entry[e].committedIn < campaign[k].term && !holds(campaign[k].tip, e))
			}
		:: else
		fi;
		/* A read begins once a later leader has committed, and gathers answers for ever. */
		if
		:: campaign[k].won && counted(k) && entry[committed].term > campaign[k].term ->
			EACH_REPLICA(j) { WHEN(mayAck(j) && r[j].term <= campaign[k].term, r[j].echoed = r[j].echoed | only(k)) };
			COUNT(n, has(r[j].echoed, k));
			NEVER(staleRead, n >= QUORUM)
		:: else
		fi
	}
}

inline checkDisks() {
	COUNT(n, holds(r[j].log, committed));
	NEVER(committedEntryLost, n == 0);
	/* A heartbeat commits up to Match unchecked, so whoever heeds one must really have that much. */
	EACH_REPLICA(j) {
		EACH_ENTRY(e) {
			NEVER(falseMatch, has(r[j].acked, e) && mayAck(j) && r[j].term <= entry[e].term && !holds(r[j].log, e))
		}
	};
	/* With every member present, unanimousVoters finds no obstacle. */
	COUNT(n, r[j].log == 0 && (r[j].whole || r[j].term == 0));
	COUNT(m, !r[j].whole);
	NEVER(needsOperator, n < N && m > MAY_LOSE)
}

/* With WITNESS, a "violation" is a way back from a power cut that also took a minority's disks. */
inline checkRecovery() {
#ifdef WITNESS
	COUNT(n, r[j].standing == UNCONFIRMED && r[j].bootedAt == entries && r[j].running == 0 && r[j].asked == 0);
	COUNT(m, r[j].lost && r[j].log == 0);
	WHEN(n == N && m == MAY_LOSE && committed != 0, powerWasCut = true);
	COUNT(n, r[j].standing == CONFIRMED);
	NEVER(recovered, powerWasCut && n == N)
#else
	skip
#endif
}

/* Replicas are interchangeable, so they are kept sorted. */
#define key1(i) (r[i].term | r[i].vote << 3 | r[i].log << 6 | r[i].whole << 9 | r[i].standing << 10 | \
	r[i].bootedAt << 12 | r[i].running << 15 | r[i].lost << 18 | r[i].campaigns << 19)
#define key2(i) (r[i].asked | r[i].granted << 6 | r[i].acked << 12 | r[i].echoed << 18)
#define before(a, b) (key1(a) < key1(b) || key1(a) == key1(b) && (key2(a) < key2(b) || key2(a) == key2(b) && \
	(key3(a) < key3(b) || key3(a) == key3(b) && key4(a) < key4(b))))
#define SWAP(field) spare = r[k].field; r[k].field = r[k - 1].field; r[k - 1].field = spare

inline sortReplicas() {
	for (j : 1 .. N - 1) {
		k = j;
		do
		:: k > 0 && before(k, k - 1) ->
			SWAP(term); SWAP(vote); SWAP(log); SWAP(whole); SWAP(standing); SWAP(bootedAt); SWAP(running);
			SWAP(asked); SWAP(granted); SWAP(acked); SWAP(echoed); SWAP(lost); SWAP(campaigns); SWAP_RECORDS;
			k--
		:: else -> break
		od
	}
}

/* When each step is possible. */

#define ALL(test, a, b) (test(0, a, b) && test(1, a, b) && test(2, a, b) && \
	(N < 4 || test(3 % N, a, b)) && (N < 5 || test(4 % N, a, b)))

/*
 * The term is above every voter's report, and reports may be as old as the candidate's run.
 * So all that is certain is that it is above the terms of votes given to earlier campaigns.
 */
#if defined(BUG_NO_FRESH_TERM)
#define newTo(v, i, t) true
#elif defined(WITNESS)
#define newTo(v, i, t) (t > r[v].term && asGood(r[i].log, r[v].log) && r[v].standing != CONFIRMED)
#else
#define newTo(v, i, t) (t > r[v].term || !has(r[i].campaigns, r[v].vote))
#endif

#ifdef WITNESS
#define faultsGoOn (committed != 0 && !powerWasCut)
#else
#define faultsGoOn true
#endif

/*
 * PRUNED leaves out two kinds of step that only take rights away: a follower's restart with its
 * disk intact, and whatever ends a campaign before it is won. A trace that violates safety
 * with them has a shorter one without them and without that campaign.
 */
#ifdef PRUNED
#define canRestart(i, a, b) leading(i)
#define mayMove(i) (r[i].running == 0 || leading(i))
#else
#define canRestart(i, a, b) faultsGoOn
#define mayMove(i) true
#endif
#define canLoseDisk(i, to, b) (faultsGoOn && to <= entries && (r[i].lost || lostDisks < MAY_LOSE))
#define canCampaign(i, t)     (campaigns < CAMPAIGNS && t <= TERMS && t > r[i].term)
#define canStand(i, t, b)     (canCampaign(i, t) && mayVote(i))
#define canStandUnanimously(i, t, b) (canCampaign(i, t) && ALL(newTo, i, t) && unanimityIsNeeded)
#define canGrant(i, c, b) (c <= campaigns && campaign[c].live && !campaign[c].won && !has(r[i].granted, c) && \
	(mayVote(i) || campaign[c].unanimous && has(r[i].asked, c)) && asGood(campaign[c].tip, inMemory(i)) && \
	(r[i].term < campaign[c].term || r[i].term == campaign[c].term && (r[i].vote == 0 || has(campaign[c].earlier, r[i].vote))))
#define canPropose(i, a, b) (leading(i) && entries < ENTRIES)
#define canAppend(i, c, last) (c <= campaigns && last <= entries && campaign[c].won && holds(campaign[c].tip, last) && \
	mayAck(i) && r[i].term <= campaign[c].term && \
	(!holds(r[i].log, last) || counted(c) && countsIn(last, c) && !has(r[i].acked, last)))
#define canPull(i, last, b) (last <= entries && holds(committed, last) && \
	(!holds(r[i].log, last) || r[i].term < entry[last].committedIn))

#define OPTION(name, a, b) :: can##name(who, a, b) -> step = name; x = a; y = b
#define OPTIONS(name, b) OPTION(name, 1, b) OPTION(name, 2, b) OPTION(name, 3, b) OPTION(name, 4, b) OPTION(name, 5, b)
#define twins(a, b) (key1(a) == key1(b) && key2(a) == key2(b) && key3(a) == key3(b) && key4(a) == key4(b))
#define PICK(i) :: i < N && mayMove(i % N) && (i == 0 || !twins(i % N, (i + N - 1) % N)) -> who = i

active proctype cluster() {
#ifdef FOUNDED
	/* Begin where founding ends: the first campaign is won, and every replica is confirmed. */
	d_step {
		stand(1, false);
		EACH_REPLICA(j) { r[j].term = 1; r[j].vote = 1; r[j].standing = CONFIRMED; r[j].whole = true };
		elect(1); recordLogs(); skip
	};
#endif
	do
	:: atomic {
		if PICK(0) PICK(1) PICK(2) PICK(3) PICK(4) :: else -> break fi;
		if
		OPTION(Restart, 0, 0)
#ifndef ONLY_MOVES
		OPTION(LoseDisk, 0, 0) OPTIONS(LoseDisk, 0)
#endif
		OPTIONS(Stand, 0)
		OPTIONS(StandUnanimously, 0)
		OPTIONS(Grant, 0)
		OPTION(Propose, 0, 0)
		OPTIONS(Append, 1) OPTIONS(Append, 2) OPTIONS(Append, 3) OPTIONS(Append, 4) OPTIONS(Append, 5)
		OPTIONS(Pull, 0)
#ifdef RECORDS
		OPTION(Respawn, 0, 0)
#ifndef ONLY_MOVES
		OPTION(CopyBack, 0, 0) OPTIONS(CopyBack, 0) OPTION(CopyBack, 0, 1) OPTIONS(CopyBack, 1)
#endif
		OPTION(Move, 0, 0)
		OPTION(Return, 0, 0) OPTION(Return, 1, 0)
		OPTION(Resume, 0, 0)
#ifdef RISKS
		OPTIONS(FailRisk, 0)
#endif
#endif
		:: else
		fi;
		d_step {
			printf("%e(%d, %d) at the replica with term %d, log %d, standing %d, campaign %d\n",
				step, x, y, r[who].term, r[who].log, r[who].standing, r[who].running);
			if
			:: step == Restart          -> restart(); dropRecord()
			:: step == LoseDisk         -> loseDisk(x); dropRecord()
			:: step == Stand            -> stand(x, false)
			:: step == StandUnanimously -> stand(x, true)
			:: step == Grant            -> grant(x)
			:: step == Propose          -> propose(r[who].running)
			:: step == Append           -> append(x, y)
			:: step == Pull             -> pull(x)
#ifdef RECORDS
			:: step == Respawn          -> restart()
			:: step == CopyBack         -> restart(); copyBack(x, y)
			:: step == Move             -> restart(); move()
			:: step == Return           -> restart(); comeBack(x)
			:: step == Resume           -> resume()
			:: step == FailRisk         -> restart(); failRisk(x)
#endif
			:: else
			fi;
			countVotes(); countAcks(); confirmRuns(); recordLogs();
			checkLeaders(); checkDisks(); checkRecovery(); checkProgress();
			sortReplicas();
			step = 0; who = 0; x = 0; y = 0
		}
	}
	od
}

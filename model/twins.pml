/*
 * Two processes of one member, both alive: internal/core/recovery/rejoin's superseded.go. Processes 0 and N are that member, which
 * alone has floors. The second starts on an empty disk, or on a copy of the first's. The others may reboot, and so forget the floor.
 * A restart with a record changes nothing here. Any message may be lost, and an append may arrive at any later time.
 *
 * With SEEN, the others remember how far that member has got, and may make that its floor at any later time: rollback.go.
 * With RESTORES, process 0 is also put back with its memory, once. Every other member must have heard how far it had got, and it
 * must not have voted since. Beyond that, no rule can tell: journal/bugs/b1631-restored-with-its-memory.md.
 */

#define N 3
#define QUORUM (N / 2 + 1)
#define UNCONFIRMED 0
#define ADMITTED 1
#define CONFIRMED 2
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define only(i) (1 << (i))
#define has(set, i) (((set) >> (i)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define member(p) ((p) % N)
#define WHEN(condition, action) if :: condition -> action :: else fi

/* Places in the log are in Raft's order. A floor is one, and a bit for the process that it names. */
#define place(itsTerm, i) ((itsTerm) * 16 + (i))
#define placeOf(e) place(entry[e].term, entry[e].index)
#define floorFor(p, at) ((at) * 2 + (p) / N)
#define holds(last, e) has(entry[last].path, e)

typedef Entry { byte term, index, path, names, floor, acks, committedIn }
typedef Process { byte term, vote, log, standing, footing, floor, role, votes, asked, newcomer, seen }
Entry entry[ENTRIES + 2]; /* one more for heal */
Process r[N + 1], saved;
byte entries, reboots, tip[TERMS + 1], led = only(1);
bool secondNamed, ended, restored;
hidden byte j, n, latest;

/* The properties. */
hidden byte twoLeadersInATerm, committedEntryLost, shutOut;
#ifdef ONLY
#define NEVER(property, condition) ONLY = false; property = (condition); assert(!ONLY)
#else
#define NEVER(property, condition) property = (condition); assert(!property)
#endif

#if defined(BUG_RESUMED_RUN_IS_EXEMPT)
#define bound(p, judge) (p != 0 || r[p].footing > placeOf(0))
#elif defined(BUG_FLOOR_AWAITS_COMMIT) /* a follower may not have heard of that before the next entry */
#define bound(p, judge) (p == judge || r[judge].role == LEADER || placeOf(r[judge].log) > r[judge].floor / 2)
#else
#define bound(p, judge) true
#endif
#define elector(p, f) (f % 2 == p / N && f / 2 % 16 == 1)
#define short(p, at, f) (member(p) == 0 && at < f / 2 && !elector(p, f))
#define ousted(p, judge) (r[p].standing != UNCONFIRMED && r[judge].standing != UNCONFIRMED && short(p, r[p].footing, r[judge].floor) && bound(p, judge))

#define follow(p) r[p].role = FOLLOWER; r[p].votes = 0; r[p].asked = 0; r[p].newcomer = 0
#define enter(p, itsTerm) WHEN(itsTerm > r[p].term, r[p].term = itsTerm; r[p].vote = 0; follow(p))
#define giveWay(p) r[p].standing = UNCONFIRMED; r[p].footing = 0; follow(p)

#ifdef BUG_NEVER_GIVES_WAY
#define heed(p) skip
#else
#define heed(p) WHEN(ousted(p, p), giveWay(p))
#endif
#define reach(p) WHEN(member(p) == 0 && r[p].standing == CONFIRMED && elector(p, r[p].floor) && r[p].footing < r[p].floor / 2, r[p].footing = r[p].floor / 2)
#define learn(p, f) WHEN(f / 2 > r[p].floor / 2, r[p].floor = f); heed(p); reach(p)

inline extend(p, e) {
	WHEN(!holds(r[p].log, e), r[p].log = e);
	WHEN(r[p].standing == CONFIRMED && placeOf(e) > r[p].footing, r[p].footing = placeOf(e))
}

inline propose(p) {
	entries++;
	entry[entries].term = r[p].term; entry[entries].index = entry[r[p].log].index + 1;
	entry[entries].path = entry[r[p].log].path | only(entries);
	entry[entries].floor = r[p].floor; entry[entries].acks = only(member(p));
	tip[r[p].term] = entries;
	extend(p, entries)
}

inline readmit(p, q) {
	WHEN(member(q) == 0, r[p].floor = floorFor(q, place(r[p].term, entry[r[p].log].index + 1)));
	propose(p);
	entry[entries].names = only(q); secondNamed = secondNamed || q == N
}

/* Process p takes the log up to e from the leader of a term. */
#define canAppend(p, itsTerm, e) (r[p].standing != UNCONFIRMED && itsTerm >= r[p].term && has(led, itsTerm) && holds(tip[itsTerm], e) && (r[p].role != LEADER || itsTerm > r[p].term))
inline append(p, itsTerm, e) {
	enter(p, itsTerm); follow(p);
	learn(p, entry[e].floor);
	extend(p, e);
	for (j : 0 .. N) {
		WHEN(r[j].role == LEADER && r[j].term == itsTerm && entry[e].term == itsTerm && !entry[e].committedIn && r[p].standing != UNCONFIRMED && !ousted(p, j),
			entry[e].acks = entry[e].acks | only(member(p)))
	};
	if
	:: count(entry[e].acks) >= QUORUM ->
		for (j : 0 .. entries) {
			NEVER(committedEntryLost, entry[j].committedIn && !holds(e, j) && !holds(j, e));
			WHEN(holds(e, j) && !entry[j].committedIn, entry[j].committedIn = itsTerm; entry[j].acks = 0)
		}
	:: else
	fi
}

/* It copies the state at e, beside the leader l. */
#define canCopy(p, l, e) (r[l].role == LEADER && member(l) != member(p) && r[l].term >= r[p].term && entry[e].committedIn && r[l].term >= entry[e].committedIn)
inline copyState(p, l, e) {
	enter(p, r[l].term); follow(p);
#ifndef BUG_COPY_HIDES_FLOOR
	learn(p, r[l].floor);
#endif
	extend(p, e)
}

#ifdef BUG_ENTRY_OF_ANY_TERM
#define inItsTerm(p, e) true
#else
#define inItsTerm(p, e) (entry[e].term == r[p].term)
#endif
#define mayEnter(p, e) (member(p) != 0 || r[p].floor <= entry[e].floor && inItsTerm(p, e))
#define canConfirm(p, e) (entry[e].committedIn && holds(r[p].log, e) && \
	(r[p].standing == ADMITTED && placeOf(e) > r[p].footing || r[p].standing == UNCONFIRMED && has(entry[e].names, p) && mayEnter(p, e)))
inline confirm(p, e) {
	learn(p, entry[e].floor);
	WHEN(canConfirm(p, e), r[p].standing = CONFIRMED; r[p].footing = placeOf(r[p].log))
}

inline stand(p, itsTerm) {
	follow(p);
	r[p].term = itsTerm; r[p].vote = member(p) + 1; r[p].role = CANDIDATE; r[p].votes = only(member(p))
}

/* It asks every process but one of the two, if too few of them are confirmed. */
inline standUnanimously(p, twin) {
	n = 0; latest = 0;
	for (j : 0 .. N) {
		WHEN(j != N - twin, n = n + (r[j].standing == CONFIRMED); WHEN(r[j].term > latest, latest = r[j].term))
	};
	if
	:: n < QUORUM && latest < TERMS ->
		stand(p, latest + 1);
		r[p].asked = only(N + 1) - 1 - only(N - twin);
#ifndef BUG_VOTE_NAMES_NOBODY
		WHEN(r[twin].standing == UNCONFIRMED, r[p].newcomer = floorFor(twin, place(r[p].term, 0)))
#endif
	:: else
	fi
}

#define canAdmit(p, l) (r[l].role == LEADER && has(r[l].asked, p) && r[p].standing == UNCONFIRMED && !short(p, place(r[l].term, 0), r[p].floor))
#define admit(p, l) r[p].standing = ADMITTED; r[p].footing = place(r[l].term, 0)

inline win(c) {
	NEVER(twoLeadersInATerm, has(led, r[c].term));
	for (j : 0 .. entries) { NEVER(committedEntryLost, entry[j].committedIn && entry[j].committedIn < r[c].term && !holds(r[c].log, j)) };
	led = led | only(r[c].term); r[c].role = LEADER; r[c].votes = 0; r[c].newcomer = 0;
#ifndef BUG_ELECTORS_UNNAMED
	WHEN(r[c].asked, r[c].floor = floorFor(N * has(r[c].asked, N), place(r[c].term, 1)));
#endif
	WHEN(canAdmit(c, c), admit(c, c));
	propose(c)
}

#ifdef BUG_VOTE_IS_FOR_EITHER_RUN
#define asksAgain(c) true
#else
#define asksAgain(c) (!r[c].asked)
#endif
#define canVote(p, c) (r[c].role == CANDIDATE && !has(r[c].votes, member(p)) && (r[p].standing == CONFIRMED || has(r[c].asked, p)) && \
	!ousted(c, p) && (r[c].term > r[p].term || r[c].term == r[p].term && (r[p].vote == 0 || r[p].vote == member(c) + 1 && asksAgain(c))) && \
	placeOf(r[c].log) >= placeOf(r[p].log))
inline grant(p, c, heard) {
	enter(p, r[c].term); r[p].vote = member(c) + 1;
#ifdef BUG_VOTE_ERASES_FLOOR
	WHEN(r[c].asked, r[p].floor = 0);
#endif
	learn(p, r[c].newcomer);
	if
	:: heard && !ousted(p, c) ->
		r[c].votes = r[c].votes | only(member(p));
		WHEN(r[c].asked && member(p) == 0, r[c].asked = r[c].asked & ~only(N - p) | only(p));
		learn(c, r[p].floor);
		WHEN(count(r[c].votes) >= (r[c].asked -> N : QUORUM), win(c))
	:: else
	fi
}

inline reboot(p) {
	reboots++;
	giveWay(p); r[p].floor = 0; r[p].seen = 0;
	for (j : 0 .. entries) { entry[j].names = entry[j].names & ~only(p) };
	for (j : 0 .. N) { r[j].asked = r[j].asked & ~only(p) }
}

#define copyProcess(to, from) to.term = from.term; to.vote = from.vote; to.log = from.log; to.standing = from.standing; \
	to.footing = from.footing; to.floor = from.floor

/* The others make their floors when they first hear from it, which is before they count it. */
inline restore() {
	restored = true; copyProcess(r[0], saved); follow(0);
#ifndef BUG_NOBODY_REMEMBERS
	for (n : 1 .. N - 1) { learn(n, floorFor(0, r[n].seen)) }
#endif
}

/* The faults end, with the other members working under the latest leader. Whichever process p is left must come to count. */
inline heal(p, l) {
	n = 0;
	for (j : 0 .. N) { n = n + (r[j].term > r[l].term || member(j) != 0 && r[j].standing != CONFIRMED) };
	if
	:: n == 0 ->
		ended = true;
		learn(p, r[l].floor);
		if
		:: r[p].standing == UNCONFIRMED ->
			readmit(l, p);
			for (n : 1 .. N - 1) { WHEN(n != l, latest = r[l].term; append(n, latest, entries)) };
			copyState(p, l, entries);
			confirm(p, entries)
		:: else
		fi;
		NEVER(shutOut, r[p].standing == UNCONFIRMED || ousted(p, l))
	:: else
	fi
}

#ifdef RESTORES
#define LAST (N - 1) /* the second process takes no step, which keeps the search small */
#else
#define LAST N
#endif

/* A step is taken with any arguments, up to the given ones, that its guard allows. */
#define WITH3(can, a, b, c, mostB, mostC) :: a <= LAST && b <= mostB && c <= mostC && !ended && can(a, b, c) -> who = a; other = b; which = c
#define EACH_C(can, a, b, mostB, mostC) WITH3(can, a, b, 0, mostB, mostC) WITH3(can, a, b, 1, mostB, mostC) WITH3(can, a, b, 2, mostB, mostC) \
	WITH3(can, a, b, 3, mostB, mostC) WITH3(can, a, b, 4, mostB, mostC)
#define NO_C(can, a, b, mostB, mostC) WITH3(can, a, b, 0, mostB, 0)
#define EACH_B(C, can, a, mostB, mostC) C(can, a, 0, mostB, mostC) C(can, a, 1, mostB, mostC) C(can, a, 2, mostB, mostC) \
	C(can, a, 3, mostB, mostC) C(can, a, 4, mostB, mostC)
#define NO_B(C, can, a, mostB, mostC) C(can, a, 0, 0, 0)
#define STEP(text, B, C, can, mostB, mostC, action) atomic { \
	if B(C, can, 0, mostB, mostC) B(C, can, 1, mostB, mostC) B(C, can, 2, mostB, mostC) B(C, can, 3, mostB, mostC) fi; \
	d_step { printf(text); printf(" %d %d %d\n", who, other, which); action; who = 0; other = 0; which = 0 } }
#define STEP1(text, can, action) STEP(text, NO_B, NO_C, can, 0, 0, action)
#define STEP2(text, can, mostB, action) STEP(text, EACH_B, NO_C, can, mostB, 0, action)
#define STEP3(text, can, mostB, mostC, action) STEP(text, EACH_B, EACH_C, can, mostB, mostC, action)

#define canStand(p, b, c)      (r[p].standing == CONFIRMED && r[p].term < TERMS)
#define canReboot(p, b, c)     (reboots < REBOOTS && member(p) != 0)
#define canClone(p, b, c)      (p == N && r[N].term == 0 && !secondNamed)
#define canAskAll(p, twin, c)  (member(twin) == 0 && p != N - twin && !ousted(twin, p) && r[p].term < TERMS)
#define canName(l, p, c)       (r[l].role == LEADER && entries < ENTRIES && r[p].standing == UNCONFIRMED && member(p) != member(l))
#define canBeTold(p, from, c)  (member(p) != member(from) && ousted(p, from))
#define canHeal(p, l, c)       (member(p) == 0 && member(l) != 0 && r[l].role == LEADER)
#define canBeAdmitted(p, l, c) canAdmit(p, l)
#define canBeConfirmed(p, e, c) canConfirm(p, e)
#define canGrant(p, c, heard)  (entries < ENTRIES && canVote(p, c))
#define canHear(p, q, c)       (member(p) != 0 && member(q) == 0 && r[p].standing != UNCONFIRMED && r[q].standing == CONFIRMED && \
	!ousted(q, p) && r[q].footing % 16 > 1 && r[q].footing / 16 <= r[p].term && r[q].footing > r[p].seen)
#define canSuspect(p, b, c)    (r[p].seen > r[p].floor / 2)
#define canSave(p, b, c)       (p == 0 && saved.term == 0 && r[0].role == FOLLOWER)
#define canRestore(p, b, c)    (p == 0 && saved.term != 0 && !restored && r[0].term == r[0].footing / 16 && r[1].seen == r[0].footing && r[2].seen == r[0].footing)

init {
	byte who, other, which;
	d_step {
		entry[0].term = 1; entry[0].index = 2; entry[0].path = only(0); entry[0].committedIn = 1;
		for (j : 0 .. N - 1) { r[j].term = 1; r[j].standing = CONFIRMED; r[j].footing = placeOf(0) };
		skip
	};
	if :: r[0].role = LEADER :: r[1].role = LEADER fi;
end:	do
	:: STEP1("stands", canStand, latest = r[who].term; stand(who, latest + 1))
	:: STEP1("reboots", canReboot, reboot(who))
	:: STEP1("gets a copied disk", canClone, r[N].term = r[0].term; r[N].vote = r[0].vote; r[N].log = r[0].log)
#ifdef SEEN
	:: STEP2("hears the footing of", canHear, N, r[who].seen = r[other].footing)
#endif
#if defined(SEEN) && !defined(RESTORES)
	:: STEP1("makes a floor of what it has heard", canSuspect, learn(who, floorFor(0, r[who].seen)))
#elif defined(RESTORES)
	:: STEP1("is saved with its memory", canSave, copyProcess(saved, r[0]))
	:: STEP1("is restored", canRestore, restore())
#endif
	:: STEP2("stands unanimously, with the twin", canAskAll, N, standUnanimously(who, other))
	:: STEP2("names", canName, N, readmit(who, other))
	:: STEP2("is admitted by", canBeAdmitted, N, admit(who, other))
	:: STEP2("is confirmed by the entry", canBeConfirmed, entries, confirm(who, other))
	:: STEP2("is told by", canBeTold, N, learn(who, r[other].floor))
	:: STEP2("is left, under the leader", canHeal, N, heal(who, other))
	:: STEP3("votes for, and is heard", canGrant, N, 1, grant(who, other, which))
	:: STEP3("appends in the term, up to the entry", canAppend, TERMS, entries, append(who, other, which))
	:: STEP3("copies state beside the leader, up to the entry", canCopy, N, entries, copyState(who, other, which))
	od
}

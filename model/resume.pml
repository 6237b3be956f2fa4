/*
 * The part of rejoin.pml in which a machine keeps a record of a member's runs, and a restarted
 * process resumes by it. journal/resume.md says what is abstracted.
 *
 * Restart and LoseDisk are then reboots, which lose the record. Respawn and CopyBack keep it.
 * Move leaves it behind on one machine, and Return goes back there, with either disk.
 * With ONLY_MOVES, that is the only way in which a disk goes back.
 *
 * A Pull is a copy of state: it shows no floors. With RISKS, an accepted risk may come to nothing.
 * With PROGRESS, every quorum of intact members must be able to resume, in every state.
 */

#ifndef MOVES
#define MOVES 1 /* by all members together */
#endif

byte moves;
#ifdef PROGRESS
bit quorumVouches = true;
#else
#define quorumVouches false /* safety does not rest on it, since reports may be out of date */
#endif
hidden byte majorityWaits;
hidden byte group, known, knownTerm, size, agreed;

#define CLEAR(record) record.held = false; record.reached = 0; record.floors = 0; record.floorTerm = 0
#define COPY(to, from) to.held = from.held; to.reached = from.reached; to.floors = from.floors; to.floorTerm = from.floorTerm
#define LEARN(i, set, inTerm) r[i].here.floors = r[i].here.floors | set; WHEN(inTerm > r[i].here.floorTerm, r[i].here.floorTerm = inTerm)

#define clears(i, set, e) (e > ENTRIES || !has(set & r[i].flooredBy, e) || asGood(r[i].here.reached, e % (ENTRIES + 1)))
#define claims(i, set, inTerm) (r[i].here.held && entry[r[i].here.reached].term >= inTerm && \
	clears(i, set, 1) && clears(i, set, 2) && clears(i, set, 3) && clears(i, set, 4) && clears(i, set, 5))

#define awaitsEntry(i)   (r[i].standing != CONFIRMED || r[i].resumed)
#define endResumption(i) r[i].resumed = false
#define dropRecord()     CLEAR(r[who].here); r[who].intact = false
#define markLost()       WHEN(!r[who].lost, r[who].lost = true; lostDisks++)

#ifdef BUG_TOO_FEW_WITNESSES
#define WITNESSES (QUORUM - 1)
#else
#define WITNESSES QUORUM
#endif

#ifdef BUG_ANYONE_TESTIFIES
#define testifies(i) (i != who || claims(i, known, knownTerm))
#elif defined(BUG_WITNESS_UNCHECKED)
#define testifies(i) (r[i].standing == CONFIRMED || i != who && r[i].here.held || claims(i, known, knownTerm))
#else
#define testifies(i) (r[i].standing == CONFIRMED || claims(i, known, knownTerm))
#endif

/* Once a majority has rebooted, those who take part in the election that follows must catch up with its leader. */
#ifdef PROGRESS
#define excuse(i, c) WHEN(campaign[c].needed, r[i].intact = false)
#define recordStand() COUNT(n, r[j].intact); campaign[campaigns].needed = campaign[campaigns].unanimous && n < QUORUM; excuse(who, campaigns)
#else
#define excuse(i, c) skip
#define recordStand() skip
#endif

#ifdef BUG_NEEDLESS_UNANIMITY
#define unanimityIsNeeded true
#else
#define unanimityIsNeeded (!quorumVouches)
#endif

/* The leader's log has an entry that set a floor for this very run. */
#ifdef BUG_EVERY_ENTRY_SETS_FLOOR
#define hasFloor(i) false
#else
#define hasFloor(i) (((r[i].flooredBy & entry[entries].path & r[who].here.floors) >> (r[i].bootedAt + 1)) != 0)
#endif

/* A vote carries the voter's floors. */
inline recordVote(c) {
#ifndef BUG_NO_UNANIMOUS_FLOOR
	WHEN(campaign[c].unanimous, LEARN(who, 0, campaign[c].term); excuse(who, c));
#endif
	EACH_REPLICA(j) { WHEN(r[j].running == c, LEARN(j, r[who].here.floors, r[who].here.floorTerm)) }
}

inline recordWin(c) {
#ifndef BUG_NO_UNANIMOUS_FLOOR
	EACH_REPLICA(j) { WHEN(campaign[c].unanimous && r[j].running == c, LEARN(j, 0, campaign[c].term)) };
#endif
	skip
}

/* An entry sets a floor for each member whose run it lets in without a good claim. */
inline recordProposal() {
	EACH_REPLICA(j) {
		if
		:: r[j].standing == UNCONFIRMED && !claims(j, r[who].here.floors, r[who].here.floorTerm) && !hasFloor(j) ->
			r[j].flooredBy = r[j].flooredBy | only(entries);
			r[who].here.floors = r[who].here.floors | only(entries)
		:: else
		fi
	};
#ifndef BUG_ENTRY_WITHOUT_FLOORS
	entry[entries].floors = r[who].here.floors;
#endif
	entry[entries].floorTerm = r[who].here.floorTerm
}

#define recordEntry(i, e) LEARN(i, entry[e].floors, entry[e].floorTerm)

inline recordAppend(last) {
	EACH_ENTRY(e) { WHEN(holds(last, e) && !holds(r[who].log, e), recordEntry(who, e)) }
}

inline recordCopy(last) {
#ifdef BUG_COPY_SETS_FLOOR
	EACH_REPLICA(j) { r[j].flooredBy = r[j].flooredBy | only(last) };
	r[who].here.floors = r[who].here.floors | only(last);
#endif
	skip
}

inline recordLogs() {
	EACH_REPLICA(j) {
		if
		:: r[j].standing == CONFIRMED ->
			r[j].here.held = true;
			WHEN(asGood(r[j].log, r[j].here.reached), r[j].here.reached = r[j].log);
#ifdef PROGRESS
			WHEN(!r[j].resumed && (entry[r[j].log].term == r[j].term || campaigns == 1), r[j].intact = true)
#endif
		:: else
		fi
	}
}

/* The folder goes back, with or without its term and vote, while the record stays. */
inline copyBack(to, sameBallot) {
#ifndef BUG_LOG_UNCHECKED
	WHEN(!holds(to, r[who].log) || entry[to].term > entry[r[who].log].term, dropRecord());
#endif
	if
	:: !sameBallot || entry[to].term > r[who].term ->
#ifndef BUG_BALLOT_UNCHECKED
		WHEN(entry[to].term != r[who].term, dropRecord()); /* Otherwise it has an entry of the term, which stands for the vote. */
#endif
		r[who].term = entry[to].term; r[who].vote = 0
	:: else
	fi;
	r[who].log = to;
	markLost()
}

inline move() {
	moves++;
	COPY(r[who].left, r[who].here);
	r[who].leftTerm = r[who].term; r[who].leftVote = r[who].vote; r[who].leftLog = r[who].log;
	dropRecord()
}

inline comeBack(withNewDisk) {
	COPY(r[who].here, r[who].left); r[who].intact = false;
	if
	:: withNewDisk ->
		WHEN(r[who].term < r[who].leftTerm || !holds(r[who].log, r[who].leftLog), dropRecord());
		WHEN(r[who].term == r[who].leftTerm && r[who].leftVote != 0 && r[who].vote != r[who].leftVote &&
			(r[who].vote != 0 || entry[r[who].log].term != r[who].term), dropRecord());
#ifndef BUG_NO_CEILING
		WHEN(r[who].term > r[who].leftTerm || entry[r[who].log].term > entry[r[who].leftLog].term, dropRecord())
#endif
	:: else ->
		r[who].term = r[who].leftTerm; r[who].vote = r[who].leftVote; r[who].log = r[who].leftLog; r[who].whole = true;
		markLost()
	fi;
	CLEAR(r[who].left); r[who].leftTerm = 0; r[who].leftVote = 0; r[who].leftLog = 0
}

/*
 * It stands or votes in a later era, where it can do nothing more, and then goes back to the term of a leader
 * with a confirmed quorum. That forgets votes, though its disk does not count as lost.
 */
inline failRisk(c) {
#ifdef BUG_CAMPAIGN_ENDS_TRUST
	EACH_REPLICA(j) { r[j].here.floorTerm = TERMS + 1 };
#endif
	dropRecord();
	r[who].term = campaign[c].term; r[who].vote = c
}

/* Sets agreed to the number in the group of which something holds, given all their floors. */
#define JUDGE(condition) known = 0; knownTerm = 0; \
	EACH_REPLICA(j) { \
		WHEN(has(group, j), known = known | r[j].here.floors; WHEN(r[j].here.floorTerm > knownTerm, knownTerm = r[j].here.floorTerm)) \
	}; \
	COUNT(size, has(group, j)); COUNT(agreed, has(group, j) && condition)

/* Some quorum, of which it is one, has only members that are confirmed or that none of them refutes. */
inline resume() {
	for (group : 1 .. (1 << N) - 1) {
		JUDGE(testifies(j));
		WHEN(has(group, who) && size == WITNESSES && agreed == size, r[who].standing = CONFIRMED; r[who].resumed = true)
	}
}

/* Were all the others to die now, and these to restart, none of them would be refuted. */
inline checkProgress() {
#ifdef PROGRESS
	quorumVouches = false;
	for (group : 1 .. (1 << N) - 1) {
		JUDGE(claims(j, known, knownTerm));
		COUNT(n, has(group, j) && r[j].intact);
		NEVER(majorityWaits, size == QUORUM && n == size && agreed < size);
		COUNT(agreed, has(group, j) && testifies(j));
		WHEN(size == QUORUM && agreed == size, quorumVouches = true)
	};
#endif
	skip
}

#define recordKey(record) (record.held | record.reached << 1 | record.floors << 4 | record.floorTerm << 10)
#define key3(i) (recordKey(r[i].here) | recordKey(r[i].left) << 13)
#define key4(i) (r[i].leftTerm | r[i].leftVote << 3 | r[i].leftLog << 6 | r[i].flooredBy << 9 | r[i].resumed << 15 | r[i].intact << 16)
#define SWAP_RECORD(record) SWAP(record.held); SWAP(record.reached); SWAP(record.floors); SWAP(record.floorTerm)
#define SWAP_RECORDS SWAP_RECORD(here); SWAP_RECORD(left); \
	SWAP(leftTerm); SWAP(leftVote); SWAP(leftLog); SWAP(flooredBy); SWAP(resumed); SWAP(intact)

#define canRespawn(i, a, b)    (r[i].here.held && canRestart(i, a, b))
#define canCopyBack(i, to, b)  (r[i].here.held && canLoseDisk(i, to, b))
#define canMove(i, a, b)       (r[i].here.held && !r[i].left.held && moves < MOVES)
#define canReturn(i, newer, b) (r[i].left.held && (newer || canLoseDisk(i, 0, b)))
#define canResume(i, a, b)     (r[i].here.held && r[i].standing == UNCONFIRMED)

#ifdef BUG_ERA_ABANDONED_FOR_ANY_LEADER
#define backs(v, i, c) true
#else
#define backs(v, i, c) (v < N && v != i && r[v % N].standing == CONFIRMED && r[v % N].term == campaign[c].term)
#endif
#define canFailRisk(i, c, b) (c <= campaigns && campaign[c].won && !has(r[i].campaigns, c) && campaign[c].term >= entry[r[i].log].term && \
	backs(0, i, c) + backs(1, i, c) + backs(2, i, c) + backs(3, i, c) + backs(4, i, c) >= QUORUM)

/* An even number of voters promote a learner, which leaves their quorum as it was, and then commit one write. So the write
 * may rest on the learner and on voters that then lose their disks. May the N earlier voters elect a leader unanimously?
 * This is DoubtOfPromotions in internal/core/recovery/rejoin. Unlike in swaps.pml, reports can be late.
 *
 * A log ends before the promotion, at it, or at the write. Voter 0 leads until its process ends, and need not have synced what it
 * commits. A minority of the N+1 lose their disks, and stay unconfirmed. The learner keeps its disk, and never learns that it votes.
 *
 * A report names the process that is to take it, so it is later than that process's start. It may be held up for any time.
 * A log only grows, so the most harmful report is the first that a process can get, and each voter is given that one. */

#ifndef N
#define N 2
#endif
#define LEARNER N
#define QUORUM (N / 2 + 1) /* of N, and of N+1 */
#define PROMOTION 1
#define WRITE 2

byte has[N + 1];   /* the end of each disk's log */
byte acked[N + 1]; /* as the leader believes it */
byte heard[N];     /* the end of the learner's log, by the report that each voter has */
bool lost[N];
byte losses, committed;
bool leads = true;

hidden byte i, count, best, granted;

/* The properties. */
bool committedEntryLost, electedAfterALoss;

#ifdef BUG_ONLY_HOLDERS_ASK /* the candidate does not name the learner to the others */
#define ASKS(voter) (has[voter] >= PROMOTION)
#else
#define ASKS(voter) (best >= PROMOTION)
#endif

#ifdef BUG_LEARNERS_LOG_IGNORED
#define VOUCHED(voter) true
#else
#define VOUCHED(voter) (heard[voter] <= best)
#endif

inline restart(voter) {
#ifndef BUG_ANY_REPORT_COUNTS
	heard[voter] = has[LEARNER];
#endif
	leads = leads && voter != 0;
	printf("%d restarts with a log that ends at %d\n", voter, has[voter])
}

/* The leader counts the learner once the promotion is committed. */
inline commitIfAcknowledged() {
	count = 0;
	for (i : 0 .. N - 1 + (committed >= PROMOTION)) {
		count = count + (acked[i] > committed)
	}
	if
	:: count >= QUORUM -> committed++; printf("entry %d is committed\n", committed)
	:: else
	fi
}

/* The voter with the best log stands, and needs every vote. */
inline checkElection() {
	best = 0;
	for (i : 0 .. N - 1) {
		best = (has[i] > best -> has[i] : best)
	}
	granted = true;
	for (i : 0 .. N - 1) {
		granted = granted && (!ASKS(i) || VOUCHED(i))
	}
	committedEntryLost = granted && best < committed;
	assert(!committedEntryLost);
#ifdef WITNESS
	electedAfterALoss = granted && committed == WRITE && losses == N / 2;
	assert(!electedAfterALoss)
#endif
}

active proctype cluster() {
	byte m;
	do
	:: atomic {
		select (m : 0 .. N);
		if
		:: leads && has[m] < WRITE && (m == LEARNER || !lost[m]) -> has[m]++; acked[m] = has[m]; printf("%d syncs entry %d\n", m, has[m])
		:: m != LEARNER -> restart(m)
		:: m != LEARNER && !lost[m] && losses < N / 2 -> lost[m] = true; losses++; has[m] = 0; restart(m)
		:: else
		fi;
		m = 0
	}
	:: d_step { leads && committed < WRITE -> commitIfAcknowledged() }
	:: d_step { !leads -> checkElection() }
	od
}

/*
 * Commits and reads that bypass the leader (internal/core/replication/direct), in one term, while voters come and go.
 * rejoin.pml, with DIRECT, has the same under elections and lost disks.
 *
 * Replica 0 leads. A roster is a set of voters, and is named by the entry that made it, or 0.
 * Disks only grow, so a word about one stays true however late it comes. For the same
 * reason the worst poll is one that is answered at once, so a read is a check of one state.
 */

#ifndef N
#define N 4
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif

#define has(set, i) (((set) >> (i)) & 1)
#define size(set)   (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define isQuorum(set, of) (2 * size((set) & voters[of]) > size(voters[of]))
#define holder(i, e) ((i < N && disk[i % N] >= (e)) << i)
#define holders(e)  (holder(0, e) | holder(1, e) | holder(2, e) | holder(3, e) | holder(4, e))

byte voters[ENTRIES + 1];   /* after each entry */
byte version[ENTRIES + 1];  /* how many changes there are up to it */
byte disk[N];
byte last, commit, applied, released; /* the leader's */
byte releasedUnder;
byte known;                 /* the furthest that any client may have been told is committed */

hidden byte set, staleRead, commitWithoutQuorum;

#ifdef BUG_RELEASE_PAST_CHANGE
#define mayRelease true
#else
#define mayRelease (version[last] == version[applied])
#endif

#ifdef BUG_LEADER_READS_AT_COMMIT
#define leaderReadsAt commit
#else
#define leaderReadsAt (released > commit -> released : commit)
#endif

/* A replica may have any committed roster, so the reader's too. */
#ifdef BUG_OLD_ROSTER_ANSWERS
#define mayAnswer(i, of) true
#else
#define mayAnswer(i, of) (version[disk[i % N]] <= version[of] + 1)
#endif
#define unaware(i, of) ((i < N && mayAnswer(i, of) && disk[i % N] < known) << i)

inline learn(e) {
	if :: e > known -> known = e :: else fi
}

inline commitDirectly(e) {
	set = holders(e);
	commitWithoutQuorum = e > commit && !isQuorum(set, e);
	assert(!commitWithoutQuorum);
	learn(e)
}

/* A poll waits for all that those who answered have on their disks, and for no more. */
inline read(roster) {
	set = unaware(0, roster) | unaware(1, roster) | unaware(2, roster) | unaware(3, roster) | unaware(4, roster);
	staleRead = isQuorum(set, roster) || leaderReadsAt < known;
	assert(!staleRead)
}

inline propose(toggled) {
	last++;
	voters[last] = voters[last - 1] ^ toggled;
	version[last] = version[last - 1] + (toggled != 0)
}

#define REPLICA(i) \
	:: d_step { i < N && disk[i % N] < last -> disk[i % N]++ } \
	:: d_step { i < N && i > 0 && last < ENTRIES && version[last] == version[applied] -> propose((1 << i)) }
#define ENTRY(e) \
	:: d_step { e > commit && e <= last && isQuorum(holders(e), applied) -> commit = e; learn(e) } \
	:: d_step { e > known && e <= released && isQuorum(holders(e), releasedUnder) -> commitDirectly((e % (ENTRIES + 1))) } \
	:: d_step { e <= commit -> read((e % (ENTRIES + 1))) }

active proctype cluster() {
	if :: voters[0] = 7 :: voters[0] = (1 << N) - 1 fi;
end:
	do
	REPLICA(0) REPLICA(1) REPLICA(2) REPLICA(3) REPLICA(4)
	ENTRY(0) ENTRY(1) ENTRY(2) ENTRY(3) ENTRY(4)
	:: d_step { last < ENTRIES -> propose(0) }
	:: d_step { applied < commit -> applied++ }
	:: d_step { mayRelease -> released = disk[0]; releasedUnder = applied }
	od
}

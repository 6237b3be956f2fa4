/* Two logs with a common beginning: the cluster's, and that of former voters whose disks have gone back to a copy.
 * Each side writes, elects leaders and changes its voters, and remembers only its latest MARKS marks.
 * A swap changes the voters, but not the pool of voters and standbys. swaps.pml shows that no fork begins within one pool.
 * They may meet in any state, and then compare as package lineage's compareTrails does. */

#ifndef ENTRIES
#define ENTRIES 5
#endif
#ifndef MARKS
#define MARKS 2
#endif

#define CLUSTER 0
#define OLD 1

typedef Log {
	byte last, voters; /* the latter stands for the pool */
	byte term[ENTRIES + 1];
	byte mark[ENTRIES + 1] /* zero for none, or one that is forgotten */
	byte marks, horizon
}
Log log[2];

bool copied;   /* the old disks exist */
bool outgrown; /* the cluster has changed its voters since */
bool forked;   /* the old disks have committed an entry of their own */
byte i, name[2];

/* The properties. */
bool forkFollowed, oldDiskRefused;

#define UNIQUE(s) (2 * log[s].last + s)

inline append(s, terms, marked) {
	log[s].last++;
	log[s].term[log[s].last] = log[s].term[log[s].last - 1] + terms;
	forked = forked || s == OLD;
	if
	:: marked ->
		log[s].mark[log[s].last] = UNIQUE(s);
		if
		:: log[s].marks == MARKS -> log[s].mark[log[s].horizon] = 0
		:: else -> log[s].marks++
		fi;
		do
		:: log[s].marks == MARKS && log[s].mark[log[s].horizon] == 0 -> log[s].horizon++
		:: else -> break
		od
	:: else
	fi;
	printf("log %d: entry %d, term %d, mark %d\n", s, log[s].last, log[s].term[log[s].last], log[s].mark[log[s].last])
}

#ifdef BUG_UNMARKED_ELECTION
#define ELECTION_MARKED false
#else
#define ELECTION_MARKED true
#endif

#ifdef BUG_FORGOTTEN_AGREES
#define SAME_VOTERS true
#else
#define SAME_VOTERS (log[CLUSTER].voters == log[OLD].voters)
#endif

/* Old disks can begin only with a unanimous election. */
#define LEADS(s) (s == CLUSTER || forked)

inline step(s) {
	if
	:: d_step { append(s, 1, ELECTION_MARKED) }
	:: d_step { LEADS(s) -> append(s, 1, false) } /* an ordinary election */
	:: d_step { LEADS(s) -> append(s, 0, false) } /* a write */
	:: d_step { /* a member is promoted or removed */
		LEADS(s) ->
		append(s, 0, true);
		log[s].voters = UNIQUE(s);
		outgrown = outgrown || copied && s == CLUSTER
	}
	:: d_step { /* a step of a swap */
		LEADS(s) ->
		append(s, 0, true);
#ifdef BUG_SWAPS_OUTDATE_DISKS
		log[s].voters = UNIQUE(s)
#endif
	}
	fi
}

inline copy() {
	for (i : 0 .. ENTRIES) {
		log[OLD].term[i] = log[CLUSTER].term[i];
		log[OLD].mark[i] = log[CLUSTER].mark[i]
	}
	log[OLD].last = log[CLUSTER].last;
	log[OLD].voters = log[CLUSTER].voters;
	log[OLD].marks = log[CLUSTER].marks;
	log[OLD].horizon = log[CLUSTER].horizon;
	copied = true;
	i = 0
}

#define FORGOTTEN(a, b) (log[a].last < log[b].horizon)
#define AGREE(a, b) (log[a].term[log[a].last] <= log[b].term[log[b].last] && \
	(FORGOTTEN(a, b) -> SAME_VOTERS : name[a] == name[b]))

/* Log a is no longer than log b. */
inline meet(a, b) {
	for (i : 1 .. log[a].last) {
		name[a] = (log[a].mark[i] -> log[a].mark[i] : name[a]);
		name[b] = (log[b].mark[i] -> log[b].mark[i] : name[b])
	}
	forkFollowed = forked && outgrown && AGREE(a, b);
	oldDiskRefused = !forked && !(FORGOTTEN(a, b) && outgrown) && !AGREE(a, b);
	assert(!forkFollowed);
	assert(!oldDiskRefused)
}

active proctype histories() {
	do
	:: atomic { log[CLUSTER].last < ENTRIES -> step(CLUSTER) }
	:: atomic { copied && log[OLD].last < ENTRIES -> step(OLD) }
	:: d_step { !copied -> copy() }
	:: atomic { copied && log[OLD].last <= log[CLUSTER].last -> meet(OLD, CLUSTER); break }
	:: atomic { copied && log[OLD].last > log[CLUSTER].last -> meet(CLUSTER, OLD); break }
	od
}

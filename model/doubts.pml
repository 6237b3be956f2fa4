/* Whether voters that have all rebooted may go on by the word of their disks: internal/core/replica's doubts.go.
 * A cluster writes, grows and shrinks, while its operator brings the flags up to date, or does not, and copies the disks.
 * Then either its voters reboot, or those of the copy get their disks back and are cut off. Sets of members are bit masks. */

#define MACHINES 7
#define ENTRIES 6

typedef Disk { byte voters, removed, last, ranWith /* the flags at its latest start */ }
Disk now, old;
byte founders, flags, added, member;
bool recorded; /* one of those with old disks has its machine's record */

/* The properties. */
bool wentOnAlone, trueVotersWait;

#define in(set, i) (((set) >> (i)) & 1)
#define count(set) (in(set, 0) + in(set, 1) + in(set, 2) + in(set, 3) + in(set, 4) + in(set, 5) + in(set, 6))

#ifdef BUG_FORMER_MEMBERS_ARE_STRANGERS
#define nameless(d) 0
#else
#define nameless(d) count(d.removed & ~founders)
#endif
#define strangers(d) count(flags & ~d.voters & ~founders)

#ifdef BUG_FLAGS_IGNORED
#define flagsDoubt(d) false
#else
#define flagsDoubt(d) (flags != d.ranWith && strangers(d) > nameless(d) && strangers(d) >= count(flags & d.voters))
#endif

#ifdef BUG_ONLY_SOLE_VOTERS_DOUBT
#define recordDoubts(d) (recorded && now.last > d.last && count(d.voters) == 1)
#else
#define recordDoubts(d) (recorded && now.last > d.last)
#endif

#define doubts(d) (flagsDoubt(d) || recordDoubts(d))

/* Current flags tell an old disk from a shrunken cluster's, unless it remembers former members whose names it has forgotten. */
#define evidence (recorded || flags == now.voters && (old.removed & ~founders) == 0)
#define oldAreAMinority (old.voters != 0 && (old.voters & ~now.voters) == 0 && 2 * count(old.voters) < count(now.voters))

active proctype cluster() {
	if :: added = 1 :: added = 3 fi;
	founders = (1 << added) - 1; flags = founders; now.voters = founders; now.ranWith = founders;
	do
	:: d_step { now.last < ENTRIES -> now.last++ }
	:: d_step { now.last < ENTRIES && added < MACHINES -> now.last++; now.voters = now.voters | 1 << added; added++ }
	:: atomic {
		now.last < ENTRIES && count(now.voters) > 1 ->
		select(member : 0 .. 6);
		now.last++; now.removed = now.removed | now.voters & 1 << member; now.voters = now.voters & ~(1 << member); member = 0
	}
	:: flags = now.voters
	:: now.ranWith = flags
	:: d_step { old.voters == 0 -> old.voters = now.voters; old.removed = now.removed; old.last = now.last; old.ranWith = now.ranWith }
	:: atomic { recorded = true; trueVotersWait = doubts(now); assert(!trueVotersWait); break }
	:: atomic {
		oldAreAMinority ->
		if :: recorded = true :: skip fi;
		wentOnAlone = evidence && !doubts(old); assert(!wentOnAlone); break
	}
	od
}

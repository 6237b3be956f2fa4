/* Whether voters that have all rebooted may go on by the word of their disks: internal/core/recovery/rejoin's evidence.go.
 * A cluster writes, grows and shrinks, while its operator brings the flags up to date, or does not, and copies the disks.
 * Then either its voters reboot, or those of the copy reboot and are cut off. Some of the latter get their disks back, and the
 * rest have been down since the copy, or since they logged the next promotion. Sets of members are bit masks. */

#define MACHINES 7
#define ENTRIES 6

typedef Disk { byte voters, removed, last, ranWith /* the flags at its latest start */ }
Disk now, old;
byte founders, flags, added, member, promoted /* first, after the copy */;
bool recorded; /* one of those with old disks has its machine's record */
bool called;   /* one of them was told of the present voters, before it restarted again */
bool logged;   /* they are an even number, and one has the next promotion in its log, so that a disk fewer need go back */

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

#define outnumbered(d) (strangers(d) >= count(flags & d.voters))

#if defined(BUG_FLAGS_IGNORED)
#define enoughStrangers(d) false
#elif defined(BUG_STRANGERS_MUST_OUTNUMBER)
#define enoughStrangers(d) outnumbered(d)
#else
#define enoughStrangers(d) (outnumbered(d) || strangers(d) >= 2)
#endif
#define flagsDoubt(d) (flags != d.ranWith && strangers(d) > nameless(d) && enoughStrangers(d))

/* The voters that an election waits for. */
#ifdef BUG_THREE_FORGET_A_CALL
#define heardOf(d) (called && count(d.voters) < 3 -> now.voters : d.voters)
#else
#define heardOf(d) (called -> now.voters : d.voters)
#endif
#ifdef BUG_LOGGED_PROMOTION_IGNORED
#define awaited(d) heardOf(d)
#else
#define awaited(d) (heardOf(d) | (logged -> promoted : 0))
#endif

#ifdef BUG_ONLY_SOLE_VOTERS_DOUBT
#define recordDoubts(d) (recorded && now.last > d.last && count(d.voters) == 1)
#else
#define recordDoubts(d) (recorded && now.last > d.last)
#endif

#define doubts(d) (flagsDoubt(d) || recordDoubts(d) || awaited(d) != d.voters)

/* Current flags tell an old disk from a shrunken cluster's, unless it remembers former members whose names it has forgotten. */
#define evidence (recorded || called || logged || flags == now.voters && (old.removed & ~founders) == 0)
/* A quorum logged the next change. */
#define goneBack (count(old.voters) / 2 + 1 - logged)
#define oldAreAMinority (old.voters != 0 && (old.voters & ~now.voters) == 0 && now.voters != old.voters && 2 * goneBack < count(now.voters))

active proctype cluster() {
	if :: added = 1 :: added = 3 fi;
	founders = (1 << added) - 1; flags = founders; now.voters = founders; now.ranWith = founders;
	do
	:: d_step { now.last < ENTRIES -> now.last++ }
	:: d_step {
		now.last < ENTRIES && added < MACHINES ->
		promoted = (old.voters != 0 && promoted == 0 -> 1 << added : promoted);
		now.last++; now.voters = now.voters | 1 << added; added++
	}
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
		if :: recorded = true :: called = true :: logged = count(old.voters) % 2 == 0 :: skip fi;
		wentOnAlone = oldAreAMinority && evidence && !doubts(old); assert(!wentOnAlone); break
	}
	od
}

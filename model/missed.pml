/*
 * Which records may resume after an accepted risk: internal/core/recovery/rejoin's epochs.go. Each member has two machines, and runs on
 * one at a time. A clock stands for the log. An old history that goes on unaware of the risk is beyond any rule, and is left out.
 */

#define N 3
#define QUORUM 2
#define TICKS 4
#define WHEN(condition, action) if :: condition -> action :: else fi

typedef Record { byte reached, forEveryone, floor[N] } /* reached is zero if there is none */
Record record[2 * N];
byte at[N], latest[N]; /* the machine where a member is, and that where its word last counted */
byte clock = 1, era, a, b;
hidden byte i;

/* The properties. */
bool staleRecordResumes, currentRecordWaits;

#define own(m) record[at[m]]
#define third (3 - a - b)
#define allows(judge, m) (own(m).reached > 0 && own(m).reached >= own(judge).floor[m] && own(m).reached >= own(judge).forEveryone)
#define agree(m, n) (allows(m, m) && allows(m, n) && allows(n, m) && allows(n, n) && (own(m).reached >= era || own(n).reached >= era))
#define vouches(m) (allows(m, m) && own(m).reached >= era) /* the other's log shows it the era, which suspends an older claim */
#define raise(to, from) WHEN(from > to, to = from)
#define learn(m, n) raise(own(m).forEveryone, own(n).forEveryone); for (i : 0 .. N - 1) { raise(own(m).floor[i], own(n).floor[i]) }
#define enter(m) own(m).reached = clock; latest[m] = at[m]

#if defined(BUG_MISSING_ARE_ALWAYS_SPARED)
#define floorsOutlast true
#elif defined(BUG_MISSING_ARE_NEVER_SPARED)
#define floorsOutlast false
#else
#define floorsOutlast remembered
#endif

inline acceptRisk() {
	remembered = vouches(a) + vouches(b) >= N - QUORUM;
	clock++; era = clock;
	intact = remembered && at[third] == latest[third] && own(third).reached > 0 && own(third).reached >= lapse;
	WHEN(!remembered, lapse = clock);
	WHEN(!floorsOutlast, own(a).forEveryone = clock);
#ifndef BUG_ELECTORS_ARE_SPARED
	own(a).floor[a] = clock; own(a).floor[b] = clock;
#endif
	learn(a, b); learn(b, a); enter(a); enter(b);
	currentRecordWaits = intact && !agree(a, third); assert(!currentRecordWaits);
	remembered = false; intact = false
}

init {
	bool remembered, intact;
	byte lapse; /* the latest risk at which floors may have been lost */
	d_step { for (i : 0 .. N - 1) { at[i] = i; enter(i) }; skip };
end:	do
	:: atomic {
		select(a : 0 .. 2); select(b : 1 .. 2); b = (a + b) % N;
		if
		:: d_step { printf("%d moves\n", a); at[a] = (at[a] + N) % (2 * N) }
		:: d_step { printf("%d reboots\n", a); own(a).reached = 0; own(a).forEveryone = 0; for (i : 0 .. N - 1) { own(a).floor[i] = 0 }; skip }
		:: d_step {
			agree(a, b) -> printf("%d and %d resume\n", a, b);
			staleRecordResumes = at[a] != latest[a] || at[b] != latest[b]; assert(!staleRecordResumes);
			learn(a, b); learn(b, a); enter(a); enter(b);
			WHEN(clock < TICKS && !allows(a, third) && a < b, /* with a > b, the third is away */
				clock++; own(a).floor[third] = clock; learn(b, a); learn(third, a); enter(third))
		}
		:: d_step { /* Neither is on a record that it had left behind, which the operator is told to see to. */
			clock < TICKS && !agree(a, b) && (at[a] == latest[a] || !allows(a, a)) && (at[b] == latest[b] || !allows(b, b)) ->
			printf("%d and %d accept the risk\n", a, b); acceptRisk()
		}
		fi;
		a = 0; b = 0
	}
	od
}

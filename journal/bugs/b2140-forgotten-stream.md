# B2140: a copy stalled for good once its donor had forgotten the stream

**Found by** a fresh seed of `sim.TestSeedsWithUselessDonors`, 8966069977136, at `106c3b9a`. No answer was wrong. The checks that it concerns are newer than `dd9a6d4a`.

**How it showed.** A replica was copying state from the leader, and every follower was useless as a donor. After 27 pieces nothing more came for 30 s, although all faults had ended.

**Cause.** A donor keeps one stream for each peer, and a fetch from another process of that peer replaces it. Such a fetch, sent just before a power cut, arrived 444 ms late.
The donor then ignored the living process's checks, as it did every message about a stream that it did not know. The receiver gives up after 10 s with no byte from *any* peer,
but the followers answered each race with a marker, so that time never came. One sound follower would have won the race and hidden all this.

**Fix.** A donor answers a check of a stream that it has forgotten with a marker beyond every piece. The receiver already takes that for a loss, and asks again from its cursor. In the seed, the copy now takes 1.2 s.

**Other ways.** The donor could ignore fetches of an earlier process, but incarnations are random, so it cannot always tell which is earlier. The receiver could time each donor's silence by itself,
but that is a guess by the clock, which [the race](../donor-race.md) was built to avoid, and it would cost 10 s.

**Tests.** `catchup.TestAStreamThatItsDonorHasForgottenIsOpenedAgain` never ends its fetch without the fix. `sim.TestALateFetchOfAnEarlierProcessStallsNoCopy` keeps the seed.

# B2451: a frozen relay's leases were lost unless it was connected to the leader

**Found by** an independent test of the core.

**How it showed.** Leases of 3 s were renewed every second through a relay, which froze for 6 s. All 20 were lost if the relay stood behind other relays, or had only followers for endpoints. Promise 6 covers a freeze of 7 s.

**Cause.** A tick named only the relays whose pings the leader itself had stopped hearing. Followers kept what they knew to themselves, and a relay dropped the pings of the relays behind it.

**Fix.** Silence is judged where the connection ends, and the verdict is passed on. A relay's ping names the silent relays behind it, a replica's report names all that it knows of, and the leader's tick takes both.

- The leader takes nobody's word on a relay that is connected to itself. A starved follower finds every relay silent, and would otherwise put off all relayed leases, as in [B2450](b2450-forwarder-delays-expiry.md).
- A relay judges half a second early, since its next ping is that far off. So a second tier is noticed as soon as a first. Each further tier adds up to 0.5 s.
- Both fields may be ignored, and the tick is unchanged, so no cluster version is needed. The relay in front, its replica and the leader must all be of this release.

| Rejected | Why |
|---|---|
| Pass each ping on | Every replica would get two pings a second for each pair of an inner and an outer relay, while all is well. |
| List every relay behind, with the age of its last ping | The ages add up along a chain, so a healthy third tier looks silent. One connection could also fill the table of 1,024. |

**Cost.** Nothing is sent while no relay is silent. If a relay has no connection to the leader, one slow endpoint of its own can put off that relay's leases by up to 5 s.
As before, a lease counts as behind the relay that renewed it for etcd's client. A relay further upstream that freezes is hedged round, and spares nothing.

**Test.** `wholenode.TestAFrozenRelaysLeasesAreSparedWhateverItSendsTo` failed without the fix, behind a relay and at a follower. `sim.TestAFollowerDoesNotHaveARelaySparedThatTheLeaderHears` holds the limit.

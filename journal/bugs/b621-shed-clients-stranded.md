# B621: clients that a starved relay had sent away lost their leases

**Found by** an independent test of [shedding](../relay-health.md), which had caused it.

**How it showed.** Twenty of etcd's clients had two of four relays as endpoints, and leases of 8 s. One relay was stopped for 90 ms in each 100, and sent them away. Their other was then killed.

| In the next 12 s, one run each | Failed puts | Lost leases |
|---|---|---|
| 861b0a1, which does not shed | 0 of 1,248, besides 19 that were in flight | 0 |
| With shedding | 60 of 80 | 20 |
| With the fix | 0 of 1,669 | 0 |

**Cause.** Their connections waited in the lobby for 19 s, as in [B66](b66-slow-replica-refuses.md). With only two relays it did not show, since the last one never sheds.

**Fix.** For 2 s after a relay is heard to be stopping, or hangs up, the replicas say that none is to spare. A starved relay then opens its lobby, and afterwards tries each client afresh.
A shorter wait in the lobby was not built: a starved relay would repeat thousands of TLS handshakes every few seconds.

**Cost.** Each stop of a relay gives a starved one its clients back for some seconds, during which it passes `/readyz`.

**Still open,** as B66. A newcomer can take the place kept for another on its host: 2 of 228 timed out in three runs, and none of 186 on 861b0a1. And the replicas cannot see a fault that lies only between a client and its other relay.

**Test.** `native.TestNoRelayShedsJustAfterAnotherHasLeft`, which fails without the fix.

## The newcomer

Whoever takes another's place leaves that one without, and it dials at once. So when a dial finds no place, a starved relay lets in the last eight guests that its host has sent in 5 s. They are tried again like any client.
To let in all of them [brought a crowd back](b66-slow-replica-refuses.md). The rule was first built for slow replicas too, but `etcdapi.TestASlowReplicaSendsAwayOnlyThoseWhoHaveSomewhereElse` requires that a newcomer there brings nobody back.

With 15 newcomers a second at a starved relay, beside three a second that had another endpoint, 76 of 300 timed out without this, and none with it. That is one run each.

**Test.** `etcdapi.TestANewcomerWhoTookAnothersPlaceIsLetInWhenThatOneReturns`, which fails without the fix.

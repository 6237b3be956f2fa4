# A check of what was built for a fleet

An independent test of [pools](watch-pools.md), [streams without goroutines](resting-workers.md), [a fleet's leases](fleet-leases.md), [offers](bugs/b97-hedge-narrow-link.md), forwarding and tokens in use.
It ran three real replicas, on 32 cores with a load average of up to 180, so times say little. Each row is one run unless it says otherwise. The scripts are not in this repository.

## Watches

Up to 5,000 gRPC streams of 40 users watched through relays (plain, TLS, and a chain of two) or directly, under up to 300 writes a second. They mixed ranges, `prev_kv`, filters, fragments, chosen IDs and past or future starts.
Some stopped reading, canceled, reconnected or asked for progress. Meanwhile replicas were killed, stopped, frozen, cut off, starved or had their syncs hang, and history was compacted close to the head.
Each watch's record was compared with the whole history, and that with the acknowledged writes.

| Promise | Check | Result |
|---|---|---|
| No event reaches one who may not read it | Authentication switched on under streams without a token. Roles and permissions revoked, roles and users deleted, passwords set again | None in seven runs, with 244 revocations |
| 7: ordered and gap-free, with true progress | 54,224 watches in those runs | No gap, repeat, or event behind a notice |
| 8, 9: one user's refusal or slowness ends no other's stream | The same | Through relays, only those of revoked users ended |
| Nor does it hold them up | Four users of 200 deleted each second | **[B560](bugs/b560-revocation-stalls-a-pool.md)**, fixed |
| No race, panic or goroutine left | Two of those runs had `-race` builds | None |

## Leases and calls

| Promise | Check | Result |
|---|---|---|
| 6: a lease renewed on time never expires | etcd's clients flood the connections on which they renew | **[B561](bugs/b561-unread-renewals-lost.md)**, fixed |
| | B57's overload with etcd's `KeepAlive`, at 0.1 core | 0 of 300 lost |
| | The same with 1,500 of this module's clients | **Still open:** 48 lost, and 135, 17 and 44 after B561's fix. As many holders had given up. 861b0a1 lost 1,019 |
| | 4,800 leases of nine TTLs renewed as sets, by a relay and by the client, through 25 kills and freezes. A fifth were revoked or abandoned | Just those ended. Each answer had its own ID and TTL |
| 6: an abandoned lease ends | B154, slow commits. B56, beside 850,000 leases | 20 s lasted 23.6. 3 s lasted 6.9 |
| 6: a lease outlasts its relay's freeze by two thirds of its TTL and 5 s | 50 leases of 9 s, frozen for 10.5 s, once with the leader killed | None lost in two runs. 861b0a1 lost all |
| 6: a dead holder gains at most 5 s by that, and no other anything | Those runs, and two with a freeze of 25 s | They lasted up to 15.3 s, or 15.9 with an election. Others lasted up to 11.3 |
| 8: holding writes back fails none | 44,436 puts beside those 4,800 leases | None failed |
| 2, 8: an offered answer is right, and crosses once | Reads, puts and deletes with answers of up to 700 KB, on a relay's link of 12 MB/s, through 16 kills and freezes | 2,475 calls, all right. 628 MB crossed for 621 |
| 9: no one client | 18 kinds of abuse | All held |
| Kubernetes runs | A control plane through kills, restarts and a freeze, on five replicas, directly and through a relay | 10 of 10 checks each |

## Forwarding, and tokens in use

A follower's syncs hung until it forwarded. The peers' certificate had the name `root`. Users were then deleted, demoted or given another password, which that follower could not know.
Nine kinds of call went to it, to the leader and to a relay, with those users' tokens, a read-only user's, none, junk, one left to expire, and one with its expiry altered.
All 243 were refused, as were logins with the old passwords. So were 216 with JWTs, one of which had been in constant use past its expiry. A simple token in use outlasted its TTL.

By the code, and as documented, any user can pose as a relay. That grants no access, but can make `status` fail, and keep a starved relay from shedding.

After both fixes, the watches, the flood, the freeze of 10.5 s and the simple tokens were run again, and held.

## Starved relays, and tokens through restarts

This was a second independent test, with a load average of up to 260.

| Promise | Check | Result |
|---|---|---|
| 8: a starved relay serves a client that has no other | Both Go clients, connected before it shed | No put failed, in three runs |
| And a newcomer on the same host | Five of each a second | **Still open,** as [B66](bugs/b66-slow-replica-refuses.md): 2 of 228 of etcd's timed out. None of ours did |
| 6, 8: and one that it has sent away | Its other relay is killed | **[B621](bugs/b621-shed-clients-stranded.md)**, fixed |
| A relay is enough for 5,000 clients | 3,000 watchers with tokens from elsewhere, and a restart | **[B620](bugs/b620-strangers-share-fills.md)**, fixed |
| An unused token expires, and a revoked one dies | Never used, used once, and revoked while in use; at each replica and a relay, before and after restarts | All 48 puts were refused |
| A token in use outlasts a rolling restart of the replicas | 48 clients with fixed tokens of 5 s: both Go clients, at one replica, three or a relay. Each replica was stopped, and then each killed. Again beside 20,000 watchers' tokens | No lease or watch was lost, and none of 73,867 reads failed |
| An expired JWT does no worse than on etcd | A renewal and a watch on a new connection | etcd 3.7.4 refuses both too, so B257 and B259 stay closed |

The tests that tokens in use changed are as strict, with JWTs where a token must expire. The exception was `TestStreamsAndWaitersOutliveTheirTokens`, which took any answer to a new call. To require success at once failed: its only replica restarts, and refuses new calls until the relay renews its receipt. The test now waits for that, and the manual says so.

## Tests that had been changed

| Test | Finding |
|---|---|
| `TestExpiryWaitsForWhatAFollowerHasNotRead`, deleted | Nothing as strict replaced it. It is back. |
| `TestAProbeIsServedBesideACrowdThatStaysAway` | Its crowd now says what it holds back, which is another load, so the real case was run. Beside 1,500 writers, 5 of 135 probes and 3 of 135 calls failed, where [B211](bugs/b211-swamp-bystanders.md) had 95 of 147 and 31 of 124. |
| `TestALargeAnswerCrossesARelaysLinkOnce` | As strict: it counts answers taken, over the same half second. |
| The two tests of declined hedges, deleted | Their mechanism is gone. The tests of offers cover the limit, an answer behind another, and a stall. |
| `TestAStreamIsUnbrokenHoweverItsFeedMoves` | It had been given two more minutes to merge, which it does not need. They are gone. |
| The other tests of feeds, moves, parted watches and shares | Their assertions are unchanged. They now set a link's state, where they sent the relay a notice. |

## Not tried

Users known by a certificate, JSON, and locks through a replica that forwards. A stranger or a removed member on the peer port, of which only the code was read.
Broadcasts to much over 1,000 connections, where pacing begins. Whether each watch that ended as compacted had to.

## A second check: wanted leases, stops, logins, crowds and the export

An independent test of what changed after 8f1d38b1, mostly on three real replicas, with a load average of 30 to 220. Each row is one run unless it says otherwise.

| Promise | Check | Result |
|---|---|---|
| 6, and replicas agree | Stores that sift and do not, given ticks that both want and reprieve a lease | **[B720](bugs/b720-wanted-lease-filed-twice.md)**, fixed |
| | About 150,000 leases run out beside 500 live ones and 300 watched locks of 4 s, 200 of those behind a frozen relay. Two replicas are then killed and replay. In a second run one is also wiped amid the expiry | No lock ended early, and the keys' hashes agreed. Locks lasted up to 5.1 s, or 10.1 behind the relay. The first run had B720, and did not show it |
| 6, and every renewal's answer is true | Seven streams renew leases of 2 and 3 s on timers, while answers take 1.2 or 3.5 s | **[B721](bugs/b721-held-renewal-too-late.md)**, fixed. A held renewal gets its own commit, and the expired leases were reported so |
| A stop costs no call, lease or watch | 150 of etcd's clients, a fifth of which hear 1.3 s late, through five stops of relays and five of replicas. Once all replicas were frozen for 3 s meanwhile | 111,505 puts, each applied once. No error, lost lease or gap |
| | 4,500 clients through three stops of relays, beside connections that break off in the preface | No lost lease, gap or leaked descriptor in three runs. In one, at low priority and a load of 130 to 220, **150 of 49,802 puts timed out** after 10 s. In two at normal priority none did, as on 8f1d38b1. The slowest took 2.1 and 0.3 s, against 0.4 twice; the medians were 6.3 and 4.0 ms, against 2.6 and 2.2 |
| 9 | A relay runs out of descriptors | It served its client meanwhile, and a new one afterwards |
| Logins survive their home | 12 users through a relay, while each replica is frozen, and one killed and wiped. 400 wrong passwords at a time from another address | None failed. They took up to 0.7 s in a fault, and 4.7 s beside the guesses (8f1d38b1: 0.7 and 4.4) |
| | The guesses have no deadline, and come from the users' own address | **Logins timed out**, and went on doing so after the guesser had hung up. So on 8f1d38b1. The latter was [B780](bugs/b780-guesses-outlive-their-sender.md), since fixed |
| Only named relays are listed | Authentication is switched on under two unnamed ones | Both left the list, and the one that was called still served |
| 8 at a starved relay | It runs for 10 ms in 200 under 300 clients. 100 newcomers on their host know no other endpoint | **[B66](bugs/b66-slow-replica-refuses.md) is smaller, and still open:** 3, 1 and 1 timed out, against 24 and 20. The crowd's p99 was 857, 188 and 186 ms, against 341 and 119 |
| An export is the same state | 20 backups: empty; amid writes, compactions, trimming, a delete of 150,000 keys and that expiry; with users; compacted at a delete; after a restore; and eight in old formats. etcd was compared with the source and with an import, at three revisions and in history, users and (with a source at rest) leases. It then rewrote keys, compacted, restarted, and was imported again | No difference. **[B722](bugs/b722-export-of-negative-leases.md)**, fixed |
| It appears only when whole | Three sizes of full disk, eight interrupts, seven bad inputs | An error each, and nothing left. SIGHUP and SIGKILL leave `*.part` files |

**The changed test.** `store.TestALockAmidLeasesWithKeysEndsInTime` had become less strict, since it now asks about the lock. Its old form still fails, and a watch of a range would see that. So that is back as an expected failure, with a narrower row for B56.

**Not tried.** TLS, other languages' clients, a starved replica, `-race` on real processes, a client that fills the wanted list on purpose, 4,096 sockets on one poller (where input gathers), and an export of over 200 MB.

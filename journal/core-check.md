# An attempt to break hedged writes, the gateway's codec, the quieter loop and the pacer

The checker wrote none of that code. Three replicas ran on loopback, behind proxies that could delay or stall one replica's log. 150 callers, each tied to a replica and never retrying, made about 3,000 transactions a second.
Each put a new key and a shared counter, so versions show what ran twice. They also read, watched, and granted, renewed and revoked leases. The host's load was 40 to 80.

The faults were a log 300 to 700 ms late, a stall of 7 s, and 5% to 8% of the processor. A fifth of a second or so into a stall, either that replica or a peer was also killed or frozen.

| Promise | Check | Result |
|---|---|---|
| A [diverted or hedged](bugs/b700-writes-at-a-slow-replica.md) write runs once, and is kept | Over a million writes, read back from every replica with their revisions | Held |
| So it does when authentication changes, and a refused one has not run | Switched on 34 times during faults, with two users and strangers; 12,382 denials | Held |
| So it does when sessions are forgotten | 1.9 million other sessions kept the table full | Held, and no caller was told "too old" |
| Naming writes costs little | The table of sessions; `BenchmarkALocalWrite` | One session for each run of a replica. 0.6 µs more than a read, and no allocation |
| A serializable read is no older than an earlier answer; a watch from now follows it | Each after a write | **[B750](bugs/b750-behind-its-own-write.md)**, fixed |
| Linearizable reads, and renewals, see a diverted write | Likewise | Held |
| A watch has no gap or repeat, and is not ended by a move | Nine of etcd's clients, with one endpoint or three, checked every revision. Their streams were opened again up to 55 times a run | Held |
| Reads go on when a quorum needs a laggard | One follower 120 ms late and the other frozen, nine times; then any replica 400 ms late | None failed. At 120 ms, 10 of 6,200 took over 0.6 s, all ending with a freeze and none at the laggard (1 on `8f1d38b1`). At 400 ms, 52 of 2,500 took over 1.5 s (14), in single runs with different victims |
| The gateway reads and writes what protojson does | Go's fuzzer, on every type: 135,000 requests and 76,000 responses | No difference |
| It answers as etcd does | 9,581 mutated requests to both, some chunked; 5,614 were invalid | No difference in status, body or wording. Quoted numbers with a tail, such as `"2]"`, were left out: protobuf 1.36.11, which etcd and we require, takes them, and the later one in our build of etcd does not |
| Paced tidying bounds memory | Values of 8 B, 100 KB, 8 B and 1 KB in turn, under a budget of 512 MiB | At most 298 MiB, and 302 on `8f1d38b1` |
| [B640's rule](bugs/b640-wandering-queue.md) spares a leader that is only busy | `peak-writes` at 60,000 a second on two cores each, overloaded for 10 s | It accused nobody. The lead moved twice on the shared host all the same. No answer was wrong |
| The loop's own writes neither block nor reorder | Read the code; frozen peers in the runs above | Nothing found |
| Pacing costs other programs little | A few callers in a busy process | **[B751](bugs/b751-paced-for-other-work.md)**, fixed |

**Seen once.** A hedged write whose true result is an error, here a missing lease, still waits for the replica, and timed out.

**Slower than `8f1d38b1`.** One client with 100 callers, sending transactions of 50 small puts to a lone replica, got 2,000 to 2,300 a second, against 2,800 to 3,500, in four alternating pairs. The replica used under one core.
That is about one client's ration of costly commands. Each ordinary batch has an allowance besides, so fewer batches were suspected. It was [B781](bugs/b781-turns-delay-batches.md).

**Tests.** `TestOnlyAWriteThatWasRefusedIsForwardedAfterTheReplicaHadIt` had been confined to authentication, which was right but left out the other writes that are not hedged. It now has large, lasting and named ones too.
When to make way now has a test.

**Not tried.** TLS between peers, hedges among five replicas, real loss or narrow links, and watches of quiet keys that are ended for a pile-up. Why each stream was ended was not recorded.

# B1502: damage that TCP did not see was committed everywhere

**Found by** a test that made two 16-bit words change places in one packet, which leaves TCP's checksum as it was. From a follower to the leader, the put was acknowledged and every replica stored a value that nobody wrote.
From the leader to a follower, that one answered wrongly until the hashes found it.

**Cause.** No frame had a check of its own. The log's checksums are made after the link, so they vouched for the damage.

**Fix.** Every frame has two CRC-32Cs, one of its header and one of its message. With only the second, a damaged length would have the reader wait for up to 2 GiB while arriving bytes passed for signs of life.
A bad frame ends its connection, is logged, and counts in `steadyhand_damaged_frames_total`. Calls are sent again under their identities, as after any broken connection.

| Link | How it stays open to `dd9a6d4a` |
|---|---|
| Peers | Each greeting says that its sender checks, and has its own checksum. If both do, all later frames have checksums: whole messages, parts, and their acknowledgements, on every lane. A detour is checked at each hop. |
| Native: clients, relays, forwarding, tunnels | The checksums are protobuf fields around the message, which an older reader passes over. So a sender always adds them, and a reader insists on them from the first frame that has one. |

In a first frame, damage could hide the very field that says to check. So there are two such fields, and either is enough. Tests flip each bit of a first frame and of a greeting, and exchange each pair of words, and none gets through.

| Option for the native protocol | Why not |
|---|---|
| A new preface, and a second dial if it is refused | Four kinds of caller would each need the fallback, and a server two encodings of its shared notices. |
| Checks from the server's first notice on | A relay and the operator's commands send before that notice, so they would wait a round trip or go unchecked. |
| A layer of checked records beneath the frames | It copies large answers and shared events, which are now written from where they lie. |

An older reader takes a large frame's ID from its first field. So such a frame repeats its ID ahead of the header's check, which then covers it.

**TLS links are checked too.** TLS finds any damage between its two ends, but a proxy or a service mesh ends it in the middle, and neither end can tell. One path is also simpler than two.

A peer's checksums first had all 32 bits, and came after the header and the body. That broke the fault proxies which find messages by their headers.
Now each has the shape of a frame with no body, and the header's comes first. That leaves 30 bits, so about one damaged frame in a billion would pass.
An independent, model-labelled reading found that writer and reader agree, and that unchecked links are unchanged. Any one flipped bit is still caught, but the full CRC's guarantees for a few bits or a short burst became that chance.

**Cost.** 12 bytes for a native frame, and 8 for a peer's. These are `BenchmarkFrame` in `api` and `peer`, which encode a frame and read it back, so they count both ends.
They are the least and the median of 40 short runs on one core of an AMD EPYC, with a load average over 100. No whole cluster was timed.

| Frame | Without | With |
|---|--:|--:|
| Native, 100 bytes | 58, 99 ns | 165, 215 ns |
| Native, 1 KB | 75, 118 ns | 242, 333 ns |
| Native, 1 MB | 47, 48 µs | 144, 175 µs |
| Peer, 100 bytes | 124, 184 ns | 281, 302 ns |
| Peer, 64 KB | 21, 22 µs | 23, 28 µs |

A put of 1 KB thus costs its replica about 0.15 µs more for its request and its answer, or 1% of a core at 60,000 a second.

**What is left.** etcd's clients speak gRPC or JSON, which have no room for a check that they would make. A link to a program of `dd9a6d4a` is unchecked. Damage in memory, before a checksum is made, is B1503.

**Tests.** `api.TestNoDamagedFrameIsUsed`, `peer.TestNoDamagedFrameIsDelivered`, `peer.TestNoDamagedGreetingIsAccepted` and `native.TestADamagedRequestIsNotRun`.
On real processes, the damaged packet now costs one connection in either direction. Replicas, relays and commands of `dd9a6d4a` and of this program were also mixed in one cluster, with relays chained both ways, and agreed on values of up to 1.2 MB.

## An independent attempt to break it

Nothing was found. The readers of `dd9a6d4a` were read for a message that is reused, in which the checks would pile up as unknown fields, or is passed on with them. Each is cleared or built afresh.
The roll in CI mixes both programs' relays and replicas, but only with small frames. `steadyhand.TestFramesOfEverySizePassBetweenThisProgramAndTheLastRelease` now sends values around the size at which the layout changes,
and up to 1.2 MB, through a relay of each program to a replica of the other. It also runs each program's Go client against the other's replica. TLS and tunnels were not mixed.

# The simulator

## The problem

The driver's rules are protocol, and their bugs need several faults within milliseconds of each other.
Real processes meet such moments rarely, and never twice. `internal/harness/sim` runs the real replica, store,
watch hub, log and checkpoints in one goroutine, with a modelled clock, network, disk, processor and clients.

    go test ./internal/harness/sim                                       # at least 400 fixed seeds of each kind, the scripts, the fuzz corpus
    go test ./internal/harness/sim -run TestSeeds -fresh                 # seeds from a random start, as in every run of scripts/test
    scripts/seeds 7000001 100000                                 # so many of each kind, from that one on
    go test ./internal/harness/sim -run TestSeeds -replay 1471           # add -messages for all traffic
    go test ./internal/harness/sim -run TestSlowness -logs -script-seed 30
    scripts/planted-bugs

A seed replays only on the same commit. The seeds named below are those of the code at the time.

## Choices

These were reasoned, not compared.

- **Two kinds of check.** `history.Check`, as in the lab, judges what clients saw. The *ledger* judges what
  replicas write, sync, send and apply, from outside, so it catches a broken rule without waiting for the luck
  that shows it to a client. It does not take a replica's word for being confirmed: to vote or answer, a run must
  have applied an entry that was committed after it started. An entry must have been synced by a majority when it
  is first applied; a disk that was lost afterwards still counts.
- **Tiny limits, few requests.** Windows and tails of 1 to 64 KB reach every limit in a few hundred requests. A seed
  is 3 to 10 s of faults and the recovery, and costs 0.04 CPU-seconds on idle machines, 0.08 on a busy one.
- **A few kinds of fault a seed**, so that they meet each other, and many of them aimed at a replica that has just
  voted, changed leader or begun a copy.
- **Noise outlasts the faults.** Loss, duplication and reordering go on while the cluster has to recover.

## Result

Seeds 1 to 1,008,000 at `c833a1b`: no violation, in 11 CPU-hours. The detector and the store then changed, and seeds
1 to 100,800 were run again at `3b44783`: no violation. The scripts passed there with 12 different seeds.
Seeds 2,000,001 to 2,100,800 then found six stalls at `63713a9` ([rejoin.md](rejoin.md)), and none, nor any violation, at `222ab12`, which fixes them.
One more change to the back-off between leaders had only 5,000.
At `0710328`, seeds 5,000,001 to 5,128,000 had no violation, nor had seeds 6,000,001 to 6,040,000 of `TestSeedsWithChangingMembers`.
From the first run:

| Path | Times | Seeds |
|---|--:|--:|
| write acknowledged | 151,672,399 | 1,008,000 |
| a second copy got the first's result | 35,898,142 | 683,446 |
| watch event checked | 55,543,853 | 940,687 |
| watch ended by compaction | 200,430 | 97,764 |
| lease expiry checked | 2,530,347 | 640,075 |
| power cut for all | 1,538,709 | 287,044 |
| power cut within a disk operation | 575,048 | 210,673 |
| recovery interrupted | 550,430 | 183,626 |
| disk wiped | 1,692,050 | 372,028 |
| disk rolled back | 1,582,377 | 264,576 |
| damage found at start | 570,729 | 214,573 |
| exit on a failed sync | 752,627 | 245,783 |
| log waits for room | 181,598 | 41,488 |
| clock jumped | 717,139 | 223,969 |
| vote asked in a unanimous election | 8,476,188 | 924,281 |
| log suffix replaced | 325,746 | 223,334 |
| backlog near its limit | 1,017,663 | 116,169 |
| call refused by a full door | 90,369,878 | 589,219 |
| checkpoint written, base | 8,336,934 | 928,296 |
| checkpoint written, increment | 31,059,387 | 747,906 |
| checkpoint failed | 258,051 | 108,794 |
| state copy begun, changes only | 985,164 | 315,022 |
| state copy begun, everything | 1,418,050 | 426,939 |
| state copy went on from another donor | 841,238 | 141,592 |
| leader replaced for its network | 997,134 | 555,639 |
| leader replaced for its disk | 166,120 | 135,232 |
| leader replaced for its processor | 65,324 | 56,216 |
| leader replaced with no verdict, as when unfit | 181,611 | 125,048 |
| recovery took over 5 s (30 s fails) | 421 | 421 |

About 720,000 runs of `FuzzPeerMessages`, without coverage guidance, found no
panic beyond the two below.

### The slow recoveries

Just after `d7a8b01`, seeds 1 to 11,000 had 6 recoveries of over 5 s, all with 3% of messages still being lost. Four were
unanimous elections that failed again and again: one lost request or vote spoils the round, and the back-off is then up to 1 s.
The only possible candidate waits three times as long if the same losses have got it convicted. In two seeds, one of them among
those four, a single turn of a slowed processor outlasted the faults by over 3 s, which is the model's doing. The sixth is unexplained.

Sparing that candidate the threefold wait was tried, on the same seeds. Recoveries of over 2 s fell from 173 to 141, and of over 3 s from
41 to 28, but 6 still took over 5 s, so it was not kept. Asking again for the missing votes within a round has not been tried.

## Planted bugs

Each is a patch in `internal/harness/sim/testdata/planted`. Seeds are tried from 1, at `9236f0b`.

| Bug | First seed | Check |
|---|--:|---|
| acknowledging before fsync | 2 | ledger: durable on a majority |
| a vote request before it is durable | 1 | ledger: durable votes |
| no deduplication | 1 | history: exactly once |
| a read without ReadIndex | 12 | history: linearizable |
| a wiped replica voting | 1 | ledger: catch up first |
| an old leader's lease expiry | 2 | history: lease |
| a dropped watch event | 1 | history: watch |
| a unanimous election without every member | 54 | ledger: catch up first |
| any entry taken for the rejoin entry | 7 | ledger: catch up first |

On earlier commits the read took 82 seeds, and the lease 224.

## Bugs found

The random seeds found no wrong answer, only stalls. The one wrong answer came from a script.

| Found by | Bug | Fix |
|---|---|---|
| script | After `accept-risk` the cluster used a term that the missing member had used for other entries. It came back, matched, and **answered from its own history**. | Such an election skips to a new era of 2^32 terms. Whoever meets a later era is unconfirmed again. |
| seed 1471 | Laggards fetched only from each other, for ever, and the leader needed them. | A donor must reach the leader's tail. |
| seed 1774 | Each lost piece cost 1 s, so a whole copy never outran the deletions remembered. | The timeout follows the pieces: 100 ms, doubling. |
| seed 3483 | One hung fsync put off the next election for 4 to 24 times as long. | Capped. A first fix, which believed the figure as terms went by, failed on seeds 49613 and 61667; now a leaderless replica times its disk again. |
| seed 22711 | A majority was copying state and so refused entries, which their donor needed committed. | Copiers take entries, do not copy what the leader can send, and start again when ahead of everyone. |
| seed 637731 | That last rule waited for a refusal from the leader, which the rotation never asked. | Any donor level with the leader will do. |
| seed 87704 | State copied to an index already in the log did not move the commit index, so it was copied again, for ever. | It always does. |
| seed 89409 | With `--trust-disk`, a founding cut short went on without a member. One wipe later, a majority was empty. | An empty log is never trusted. |
| seed 64758 | A duplicated fetch mixed two series of pieces, and the copy began again. | Donors ignore it. |
| seed 88046 | A paced checkpoint became overdue on every replica, and the leader changed without end. | Past half way it is not paced. |
| seeds 117, 35387 | Each restart of the whole cluster dropped the last tick's time, and the election's, from the leases' clock. | A young run ticks faster, and a recovered tick does not reset the count. |
| script | The first append overtook the news of a unanimous election, so two healthy replicas began on probation. | The news goes first. |
| script | A leader with 1% loss left two followers behind. They filled the minority that may be convicted, and it stayed. | Being behind is pardoned first, and a verdict names the resource that most accusers do. |
| script | Two regressions from tuning: brief pauses were blamed on the network, and a fault that follows the leader caused 41 changes a minute. | A replica's own word corrects the name; the back-off lasts. Now 8. |
| fuzz | Raft panicked on a term that overflows, and on an answer to a read round never begun. | Such messages are ignored. |

## With authentication on

`TestSeedsWithUsers` has the same faults and checks, and in every fourth seed the members change too. The other seeds draw no random number for it: twelve of them
were compared before and after, message for message. Two users log in for tokens, at any replica however stale, and two have certificates. Root
grants and revokes, changes passwords, deletes and adds users and roles, and in half the seeds turns authentication off and on.

Root makes one change at a time, so a request can only have met the policies from the last acknowledged when it began to the last asked for. Those are kept
in a small model of their own.

- Each success, each kind of denial, and each put that is committed unanswered must be what one of those policies gives.
- A write that package `client` would report as not applied must never be, before or after.
- Root sends copies of another user's writes, and must be denied.
- A watcher is shown a put only if it could read under some policy since.
- Wherever a user logs in, the users and roles must equal, to the byte, some that were asked for. In the end every member must have the last.

The first 1,500 seeds found the first two of these bugs. All four come of a refusal that was made before looking at the session, and so was not kept.

| Found by | Bug | Fix |
|---|---|---|
| seeds 70, 637 | A certificate that named no user was denied a write. The user was added, and **another copy ran**. | That denial is kept like any result. Such callers get sessions only while half of them are free. |
| seed 230 | A user was deleted, added and deleted again. Its retry of a write that had run was told **"permission denied"**. | It is told that the write may have run. |
| reasoning, then a script | A door forwarded a write twice, and refused its token for good on the first copy. The second ran, with authentication off by then. | After forwarding twice, a door says that the outcome is unknown. |
| seed 8860 | The same, but the network had duplicated the batch, which TCP does not do. | Once there are users, a leader takes no batch twice. |

The last two could have had one cure, reasoned about and not built: each batch could say how often authentication had been turned off, and the store skip those from before.
That changes the log's format, and what an old log means.

With all four fixes, seeds 1 to 31,000 had no violation: 3,505,069 writes acknowledged, 1,362,062 requests denied, 428,204 users deleted, 285,838 borrowed identities
refused, and 4,090 retries with a new token of a put that had already run. The last bug took about 15,000 seeds to show once, so others as rare may remain.

Four planted bugs were caught at `59baffd`. The first two are kept; each costs a build of the simulator.

| Bug | First seed | Check |
|---|--:|---|
| a door gives a kept result to any user | 4 | access |
| a denial is not kept | 16 | exactly once |
| a token outlives its password | 1 | access |
| a watch outlives its permission | 1 | access |

Not covered: package `login` (bcrypt, and a token's expiry), TLS, relays, serializable reads, permissions for parts of a range, and leases held by anyone but root.
The client is a model of package `client`'s rules.

## Where the test was wrong

- With authentication on, it took "applied, but the result is no longer kept" to be only for a deleted user. It is also right for a write that ran
  before authentication was turned on, from a certificate whose user has yet to be added. It now requires that the certificate named no user meanwhile, and that a put did run ([eighth reading](test-changes.md#eighth-reading)).
- The ledger forgot how far a run had applied when a whole copy emptied its store, and called its vote premature. It now keeps the furthest index.
- `history` counted every 100 ms slot with a prompt write as time with a quorum. On seed 14525 that made 4.1 s, of which the
  only replica had been running for 3.35. It now subtracts the exact times when no majority was running, and nothing else.
- Bits were flipped before the founding. One damaged disk among empty ones cannot be told from a lost majority, so
  the cluster rightly waited for an operator. Flips now wait for the first leader.

## What it does not cover

- Package `node`, the transport, the servers and the real client are modelled, not run. Links have no bandwidth.
- Requests are a small part of etcd's API, and sessions never live long enough to be forgotten.
- Leases get either 5% drift or one clock jump in 3 s. More than that is outside what they assume.
- A restart of every replica still loses the leases' clock about one commit's time, so enough of them can prolong a lease past its 2 s of grace.
- By reasoning, never seen: if every replica with a whole state in memory is lost while the others are copying, those have no
  donor until they are restarted (since mended: [B228](bugs/b228-leader-stuck-copying.md)). And a whole copy must end before the donor forgets a deletion that it needs.

## A term that only a copy remembered

Two of 300,000 fresh seeds at `416e032` left a replica "copying state from a peer" for good. Copied state is installed only under a leader of the donor's term or later.
Each donor was in a term that had not reached its disk, and then restarted, and the cluster went on in the term before. The receiver now takes up the donor's term, which makes that leader step down
(`copied-state-from-forgotten-term`). Installing under a leader that has applied as much would save the election, but not help one that needs this replica in order to commit.

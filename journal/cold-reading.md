# A cold reading of the architecture page

After `Replica` and `Store` were split into packages, a model that had written none of the code followed one write, one change of leader and one restart
from [architecture.md](../docs/internals/architecture.md) into the source. All judgements here are model-labelled. The reader had seen the project's style guide, which names a few old words.
It read the core's side of the three paths. For the client, the servers and `datadir` it checked only that the cited files and constants exist.

## What the page got wrong

Every file and constant that it cited still existed, and so did every function and script that [raft.md](../docs/internals/raft.md) cites. The split had made them hard to find.

| The page said | The source has |
|---|---|
| `store.Check` validates a call | A replica calls its own `RequestLimits.Check`, in `node`. Only the relay and the simulator call `store.Check`. |
| party | `share.Tenant` |
| `reads.go`, `apply.go`, `renewals.go`, `jump.go`, with no package | Three, two, eight and two files of those names. |
| `batches.go`, straight after `peer`; `consensus.go`, after `wal`; `membership.go`, after `peer` | They are in `frontend`, `replica` and `replica`. |
| The flusher has four queues | It has five, with the postponed watches. |
| Only the acknowledgement waits for the sync | Votes and requests for votes do too. |
| In raft.md, `reviewCopyAsLeader` is the loop's | It is a method of `catchup.Fetcher`. Three other names lacked their type or package. |
| Twelve constants by name, such as `fenceLasts` | Each needed a search to learn whether it meant microseconds or seconds. The page now gives the values. |

## Words that had to be guessed

| Path | Words | Now |
|---|---|---|
| Write | batch, gather, lends an identity, shard, "in the bytes that they came in", "Nothing else is" | Defined or reworded. |
| Change of leader | report, unfit, "within one budget", bounces, sends away | Defined or reworded. |
| Restart | lane, torn ends, the record, outgrown, laggard, forged; and that "One catch-up" is the restart | Defined or reworded. |
| In the source only | rest, filler, elider, heir, claim, attest, doubt, warning, hemmed in, lesser, hollow history | The first two have clearer comments. The others remain. |

The package comments of `replica`, `rejoin`, `election` and `replacement` were the easiest part: each has its invariants and an example or its steps. The hardest comments were those that lean on the one before, such as "there, by then".

## Identifiers to rename

[The last section](#the-renames) says what became of them.

| Now | Better | Why |
|---|---|---|
| `Replica.obey` | `applyRejoinDecision` | It takes only that package's decisions. |
| `Replica.asker` | `voteRequester` | Reads have askers too. |
| `rest`, `planRest` | `deferrable`, `planWakeUp` | "Rest" is also the remainder, and `AtRest` is idleness. |
| `handoff` | `stateLoopQueue` | `handover`, beside it, is the transfer of leadership. |
| `wire.Entry.Mark` | `Tag` | The documents say tag, and `wire.Mark` is a log position. |
| `hasRoom`, `Frontend.room`, `RoomBesideBase` | `windowHasSpace`, `windowBytes`, `FreeDiskBytes` | One word for three resources. |
| `Replacer.seniority`, `prompt`, `heir` | `rotationOrder`, `isResponsive`, `transferee` | Raft has the last word already. |
| `Detector.Lesser`, `Spell` | `HasLowerCapacity`, `SlowPeriod` | They cannot be guessed. |
| `share/party.go` | `tenant.go` | The type was renamed, but not its file and comments. |
| "run", in logs and scripts' names | "process" | The documents say process. |

## A gap in B1523

A check of whether a user's `steadyhand status` names the members without a quorum found that it does, and one case in which a stranger's does too.
Run `auth enable` as the last write, kill all three replicas, and restart one. It applied index 5 of 6, so authentication was off, and it gave anyone the names and endpoints. This was seen in one run.

By reading, `authority.Judge` uses the users at the end of the log only while it hears a quorum, and the status goes by those users without asking `LacksAuth`.
To withhold the names whenever the users may be lacking would hide them from every operator of a lone replica that never had users. To use the end of the log whenever there is no leader looks right, but it also changes who may log in and accept a risk.
It was then fixed in another way, as [B1601](bugs/b1601-restart-forgets-authentication.md).

## A second reading

After standbys, zones, sidecars, the archive and the two owners had landed, another model that had seen none of the code followed the same three paths. These judgements are model-labelled too.
It had read the style guide, two of the user's pages and the notes above, so it was not wholly cold. It read the page first, then every product package's opening comment, and then these files:

| Path | Read in the source |
|---|---|
| Write | `frontend/batches.go`, `proposer/proposer.go`, `replica`'s `consensus.go`, `apply.go` and `rest.go`, and the loop in `node/loop.go`. Only the comments and signatures of `client`'s `dispatch.go` and `scheduler.go`, and of `node`'s `backend.go`, `backlog.go` and `gathering.go`. |
| Change of leader | `failover/failover.go`, `replacement/replacement.go`, `replica/replacement.go`, and the constants of `health` and `gossip`. |
| Restart | `rejoin/rejoin.go` and `replica/rejoin.go`. Only the comments of `rejoin/resume.go` and `datadir/storage.go`. |

### What the page hid

- **The restart had no heading.** It was "One catch-up", whose five steps were mostly about donors. The reason why a rejoin entry is safe was only in `rejoin`'s package comment.
- **It did not say when the rejoin entry is logged.** The reader guessed once, before the catch-up, and was wrong. The leader logs one every 100 ms, except while the process copies state.
- **A glossary of 20 rows came before the first path,** and the text set some thirty words in italics. The page now defines eight terms in a table, and a few where they are used.
- **It did not mention** the owners of the disk and the link, zones, sidecars, the archive or `steadyhandtest`.
- **Batches were said to be 0.4 or 0.8 ms apart.** With a distant quorum that is now 1.2 ms.

### Words that it had to guess

None of these is used in that sense in `docs/internals/` now, except as a file's name, a metric's label or a field of the lab.

| Path | On the page | The pages now say |
|---|---|---|
| Write | gathers, backlog, tasks, repeat | batches, queues it, calls, hedge or retry |
| | tail, gaps, set | the log in memory, an append that only names a batch, a lease's ID |
| | flusher, shard, handler, broadcast, crowd, postponed | the goroutines that write sockets, an event for thousands of connections |
| | summary, slices, released, polls | short steps, permitted by the leader, asks a quorum |
| Change of leader | unfit, raises the bar, lane | asks to be replaced, changes back off, connection |
| | noise, leeway, narrow, padding, row (on the page about slowness) | normal pause, allowance for distance, carries little, filler traffic |
| Restart | standing, admitted, rejoin mark, run record | unconfirmed and confirmed, a record in `--runtime-dir` |
| | laggard, piece, chunk, small state, credit, outrun | a follower that is catching up, flow control |
| | tag, epoch, greeting, a call to an address, in step | a random name, connects, has caught up |
| | forged (on the page about Raft) | synthetic |

### Identifiers and comments to rename

[The last section](#the-renames) says what became of these too. Counts are lines of product code that match the word, without tests or generated files. They include any ordinary use of it.

| Now | Mostly in | Lines | Better | Why |
|---|---|--:|---|---|
| party | `share`, `store/session`, `h2/room.go` | 235 | tenant | The type already has that name. |
| door, `doorBytes` | `store/session`, `relay`, `admission` | 34 | frontend | The same. The metric's label `door` has to stay. |
| `Boot`, `ToBoot` | `wire.Message`, `replica`, `rejoin` | 44 | `Incarnation`, `ToIncarnation` | It names a process, and a reboot is something else here. |
| `Born`, `bornIsFresh`, `bearAgain` | `api.Command`, `store/session`, `client/pool.go` | 82 | `IssuedAtIndex`, `reissue` | It is a log index. The comment on `routing.Reissue` still calls that `BearAgain`. |
| `Stranded` | `catchup`, `replica`, `forward`, `relay`, `h2` | 65 | `MustReload`, `PeersUnusable`, `hasNoUpstream`, `HasNoOtherEndpoint` | It has four meanings. |
| `doubted`, `DoubtCalls`; `Doubt` | `frontend`; `rejoin/doubts.go` | 177 | `mayHaveRun`; `EvidenceOfLaterCluster` | The two are unrelated. |
| `nudge`, `NudgeAfter` | `client/scheduler.go`; `frontend` | 44 | `reschedule`; `EmptyBatchAfter` | The same. |
| `agenda`, appointment, `look`, `mind` | `client/scheduler.go` | 19 for the first two | `timers`, deadline, `checkCall`, `onTimer` | It is a heap of timers. |
| `asideOn`, `setAside` | `client` | | `abandonedOn`, `abandonTransfer` | `etcdapi/aside.go` means something else. |
| `takeLot`, `lotCalls`, `backlog`, `task` | `node/backlog.go` | | `takeBatch`, `clientQueue` | A backlog is also unsynced log, a device's queue, and a client's held calls. |
| `cadence`, `gatherer`, `Rest` | `node/gathering.go` | | `readSchedule`, `NextReadIn` | Clients and relays also "gather" other things. |
| crowd, crowded | `watch`, `epoll`, `frontend/spacing.go`, `linkowner` | 168 | large group, busy, `NearlyFull` | It covers watchers, sockets, a batch of two calls, and a link. |
| room | everywhere | 944 | free bytes, window, queue | It is memory, disk space and a waiting queue. |
| `Elider`, `Filler`, gap | `fanout` | 71 | `BatchStripper`, `BatchRestorer` | A gap is also a hole in the archive. |
| released | `direct` | | committable | Held messages and log files are released too. |
| `IsSeconded` | `readindex` | 13 | `RequestIsQuorum` | It cannot be guessed. |
| laggard, `TailBytes` | `replica` | 30 for the first | `catchingUp`, `RetainedLogBytes` | A healthy standby is one too. A latency has a tail too. |
| `Unfit` | `wire.Report`, `replica`, `disklimit` | 50 | `CannotLead` | It does not say for what. |
| `Noise`, `Leeway` | `health`, `failover` | 33, 23 | `NormalPause`, `DistanceAllowance` | Both are durations. |
| `spent`, tenure, row, `Proven`, `relieved` | `failover` | | `recentChanges`, `minLeadTime`, streak | The comments define one by another. |
| `hemmedInRow`, `heir` | `replacement/links.go`, `handover` | 11, 32 | `slowLinkStreak`, `transferee` | They cannot be guessed. |
| testimony, word, convict, sentence, probation | `health`, `node/starvation.go` | 173 | report, verdict, hold time | One legal word, verdict, is enough. |
| patience | everywhere | 200 | timeout | That is all it means, except in `health`, where it is a total of late time. |
| `Whole`, `Provisional` | `wal.State`, `rejoin` | 101, 14 | `NoKnownLoss`, `OnlyFoundingVote` | "Whole" promises more than the flag does. |
| `Claim`, `CanAttest` | `rejoin/resume.go` | | `RecordedPosition`, `KnowsAllMarks` | Locks, JWTs and `h2` have claims too. |
| `EntersAt`, `enteredAt` | `rejoin` | | `IsRejoinEntry`, `rejoinedAt` | Nothing else is said to enter. |
| twin | `routing/twins.go`; `group`, `model/twins.pml` | 22 | alias; duplicate process | The two are unrelated. |
| lobby, glimpse | `etcdapi`, `h2/glimpse.go` | 52 | parked connections, brief opening | The types were renamed, but not these. |

The comments on `replica.TestScripts` and `election.TestLimitsAgree` say that `raft.md` lists every script. It now links to [that list](scripted-tests.md#every-departure-and-guard).
The failure message of `TestImportsPointDown` asks for a row in `packages.md`, which now groups small packages by folder.

## The renames

Both lists were then carried out in one commit, with the comments, 23 file names and the planted patches. Identifiers were matched by their declarations and not by their spelling.
Afterwards every identifier still resolved to the same declaration, so none had been captured, and the simulator's digests of 90 seeds were the same. Nobody has read the result cold.

The names are those proposed above, with these exceptions.

| Proposed for | Became | Why |
|---|---|---|
| `RoomBesideBase` | `FreeBytesBesideBase` | It is not all of the free bytes. |
| `DoubtCalls`, `DoubtElection` | `MarkMayHaveRun`, `DistrustElection` | They are verbs. |
| `Proven`, `proven`, `relieved` | `RulesOutPause`, `outlastsPause`, `wasWellAtFirst` | The list had no proposal. |
| `Convicts`, `testimony`, the type `probation` | `SlowMembers`, `report`, `verdictState` | Users see "probation" in the status, so the time keeps that name. |
| patience in `health` and `detour` | tolerance | It is a total of late time there. |
| glimpse, lobby | opening, `OpenBriefly`; parked | |

These are as they were.

| Word | Why |
|---|---|
| `wire.Message.Boot` and `ToBoot`, `api.Command.Born`, `api.StrandedAfter` | Programs outside the repository use the first three, and `api` is public. Other uses of boot became incarnation. The client still says born, since a second name for one field would be worse. |
| room | Only the three names of the first list changed. It still means memory, disk space, and in `routing` a queue. |
| gap, task | No better word was proposed. |
| crowd, backlog, doubt, stand aside, and lesser uses of spell and rest | They changed where the lists name them, and remain elsewhere. |
| "run" in four log messages | Operators may match them. The scripts' names now say process. |
| The names and helpers of tests, the simulator's labels, and `model/twins.pml` and `doubts.pml` | Documents and bugs' files cite them. |

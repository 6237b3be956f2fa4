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

None was renamed, since this change touches only comments and documents.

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

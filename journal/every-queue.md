# Every queue

Every queue has a limit, and a stated behaviour when it is full. [The manual](../docs/internals/queues.md) has those that the metrics show, with their sizes. This inventory lists them all, so that one without a limit cannot be added unnoticed.

Capitalised limits under `replica` and `store` are fields of `replica.Limits`, and most derive from [the memory budget](../docs/capacity.md#memory-and-overload). The others are constants or fields in the package named. A queue
may pass its limit by the last item that it took. *A share* is as [capacity.md](../docs/capacity.md#shares) describes.

| Package | What waits | Limit | When full |
|---|---|---|---|
| `client` | unsent commands, for each connection | `maxUnsentBytes` | they go to another replica, or their callers wait |
| | of those, commands gathering | `maxGatheredBytes` | they are sent |
| | calls waiting to retry | one for each blocked caller | they wait for the retry budget, or their context |
| | calls held back after a refusal for load, and writes after a mark of congestion | one for each blocked caller | they end after three quarters of their time, and sooner once one has ([capacity.md](../docs/capacity.md#memory-and-overload)) |
| | a watch's unread events | `maxUnreadBytes`, then `api.WatchWindowBytes` | the watch pauses |
| `native` | large answers that have been offered to relays | a share of `offeredBytes` | a further one is sent unasked |
| | a connection's unanswered calls | `calls`, renewals aside; `callBytes` | it is not read |
| | unsent answers and events | `congestedBytes` each, and a share of twice `UnsentBytes`, beyond which its last items count against no other | it is not read, and its watches pause; it is closed after `writeStall` without progress |
| | large answers to calls already taken | `backlogBytes`; beyond it, twice `UnsentBytes` in all for writes' results | a write that returns keys waits to run; any other answer is replaced by a request to retry |
| | watch streams | a share of `totalStreams`, and `--max-concurrent-streams` each if that is given | a new one ends with an error |
| | frames over `api.SmallFrameBytes`, until handled | a share of `FrameBytes` of the budget | the connection is not read; it is closed if a frame takes `largeFrameTime` |
| | strangers' frames; logins, for each address | one `share.Allowance` | the connection is not read; it is closed rather than wait `longestPause` |
| | notices; connections to flush | the newest; each once | nothing more is added |
| `h2` | a stream's unread requests; its unsent responses | `requestWindow`, or one larger request once there is room for it, or from a proxy while there is ample; `sendAheadBytes` | HTTP/2 holds the client back; the handler waits |
| | both, with what handlers keep, and `promisedBytes` for each write that returns keys | a share of three fifths of `EtcdBytes` of the budget | a call that holds over `smallMessageBytes` [waits](../docs/capacity.md#room-for-responses): for credit, to run, or to send |
| | calls waiting for that room, with what they sent without credit | counted as open calls | a new one is refused; a unary one is after `callStall` |
| | open calls, with their headers and goroutines | `maxStreamsPerConn`; `freeCallBytes` a connection, a share of another fifth, and for streams of renewals a share of the last, half of which also serves the holders of locks | a new one is refused |
| | an unfinished request; a final or huge response that is not read | `callStall`; `UnreadPatience` for a read or a stream, while others wait for room or for the heap | the call ends |
| | a connection's frames | `turnWork` at a time; for strangers, their allowance | it is not read until its next turn |
| | a call's headers; acknowledgements and refusals to send | `maxHeaderBytes`; `maxControlBytes`, and a share of at most 4 MiB | the connection is closed |
| `forward` | watch requests that no source has answered | a share of twice `InboxBytes` | the stream ends |
| `etcdapi` | calls held while the replica is stuck or cut off | `maxHeldCalls`, `maxHeldBytes` | further ones are submitted |
| | calls that found the frontend full, and large writes that it refused for overload | the same share as unread requests, and three quarters of their timeout, or one | they are refused |
| | connections waiting for the end of slowness or shedding | one for each client that was sent away | further ones are served, or closed while it sheds |
| | a stream's unanswered renewals | `maxRenewalBytes`, and the same share as unread requests; `maxLocalRenewalBytes` over JSON | it is not read |
| | a watch stream's unsent responses | `maxWatchBacklogBytes`, and a share of a limit a quarter as large as that on messages | its watches lag, and it is not read |
| | an HTTP request's headers, trailers and parameters | `maxHTTPHeaderBytes`, `maxHTTPHeaderLines`; for JSON, the share below | 431, 400; 429 |
| | a JSON message being read | `jsonBytes`, `maxValues` | it is refused |
| | JSON requests, as decoded, and responses | the same share of `EtcdBytes` as over gRPC | 429; they wait, as over gRPC |
| `ports` | connections | the descriptors or `--max-connections`, divided by address | a new one is closed |
| `node` | the loop's inbox | half of `InboxBytes` of the budget | peers' connections wait; disk completions still enter |
| | the backlog of clients' calls and watch requests | a share of `InboxBytes`, and of half of `RenewalBytes` apart for renewals | a call is refused, and a watch stream ends; resuming and closing one still enter |
| | records and chunks for the disk | the replica's, below | |
| | at a start, chunks and entries read ahead of the store | `loadAheadBytes` | reading waits |
| | the loop's snapshots of its figures | one | the next is dropped |
| | on disk, the rest of a backup whose reader is slower than the writes | eight times the state, and what leaves room for a checkpoint | the backup fails |
| `audit` | lines for the audit log | `queueBytes` for each of three classes; `denialsASecond` | dropped, and counted in a gap |
| `logqueue` | lines for the program's own log | `MaxBytes` | dropped |
| `console`, `metrics` | the chart and the timeline; scrapes | `maxPoints`, `maxEvents`; `maxScrapes` | the oldest goes; 503 |
| `login` | logins, new passwords and checks for root | a share of `deskBytes`, and of `maxWaiting` for bcrypt | refused, with a time to stay away |
| `relay` | the loop's inbox | `inboxBytes` | replicas are not read |
| | unanswered calls | a share of `doorBytes`, of which `renewalBytes` are for renewals only, and `freeRenewalBytes` of those for whoever comes first | refused, with a time to stay away |
| | of those, writes that wait for room for their results | seven eighths of their timeout | they are refused, or time out |
| | of those, calls sent on | a share of `slotsAVoter`, on each link and for each kind of call; every copy counts; writes that may return keys have a small one, and up to `maxPasses` more while their results are small | the rest wait, and parties take turns |
| | watches; other watch requests that wait | a share of `watchBytes`; of `requestBytes` | a new one is refused; the stream ends |
| | watch streams at the replicas | a share of `feedsAReplica` for each endpoint | a new one ends with an error; one that moves takes a slow replica, or waits for room |
| | of those, the ones that wait to be opened or moved | the same, and a pace of `movesASecond` | parties take turns |
| | responses that wait for a later slice of the loop | `maxPendingBytes` | they are passed on at once |
| | places of the watches that it sent away while cut off | `maxParted`, for `partedFor` | a further one is not remembered |
| | receipts for tokens | up to two for each token that a stream has had within `receiptMargin`, two for each that a native connection has lately asked for (beyond its first, a share of `allStandInsBytes`, which also holds a stub of each for a minute afterwards), up to two for each open Lock, Campaign, Observe or RangeStream, and one for each range that a JWT watches | nothing more is added |
| | frames for one replica | `unsentBytes`, on each of its links, of which large reads get a second | the link is closed, and what was on it moves |
| | events for a full stream in a pool | none are queued | it leaves the pool, and later reads a replica's history |
| | events over `smallEventBytes` that have filled a stream, counted once however many share them | a share of `unreadBytes` | the next stream leaves the replica until there is room, or ends if it is amid fragments; one that has not read for `unreadPatience` ends |
| | responses for any other full stream | `api.WatchWindowBytes` each, a share of `backlogBytes` | the replica pauses it; it leaves the replica and later reads the history, or ends if it is amid fragments |
| `peer` | messages, for each lane of each peer | `laneBytes`, and as much again behind a long message | dropped; the protocol asks again |
| | unacknowledged parts of a long message | the path's window | the rest waits, and signs of life pass it (`sender.go`) |
| `frontend` | the frontend's unanswered calls, reads included | a share of `FrontendBytes`, and of `RenewalBytes` apart for renewals | refused, with a time to stay away |
| | the same, once it has grown for a second while writes are answered | what is answered in a quarter of a second, shared equally (**`admission`**) | a client over its share is refused, renewals aside |
| | the same, while a crowd calls, renewals are late and most replicas' processors are used up | a sixteenth of `BatchBytes`, and as much in each quarter of a second from light clients | refused, renewals aside, with a long time to stay away |
| | costly commands waiting for their turn, in `pace`, or for room for their results | counted at the frontend | they time out ([capacity.md](../docs/capacity.md#what-a-command-may-cost)) |
| | writes waiting to be paid for, in `writerate` | counted at the frontend | they time out, and are refused |
| | writes forwarded and not yet applied | a window that follows their round trip, and another for renewals | the rest wait at the frontend |
| `throttle` | calls that wait for their users' [rates](../docs/quotas.md#users) | a share of an eighth of `FrontendBytes`, for 250 ms at most | refused, with a time to stay away |
| `replica` | the leader's batches and unapplied entries | `WindowBytes`, and an eighth more for renewals | the rest of a batch is dropped, and its frontend sends it again |
| | entries in flight to one follower | `WindowBytes` | no more are sent; it catches up later |
| | fingerprints of the writes that the leader has lately taken | one for each `windowBytesAWrite` of `WindowBytes` | an old one goes, and its duplicate is logged |
| | copies of other frontends' batches; the leader's note of who has them | a quarter of `WindowBytes`; `notedBytes` | the older half goes, and the leader sends those batches itself |
| | appends that wait for a gap to be filled | a quarter of `WindowBytes` | dropped, and Raft sends them again, whole |
| | committed entries not yet applied | `WindowBytes`, less those copies and appends | no more are accepted |
| | log waiting for the disk | `BacklogBytes` | no more is accepted, and a leader asks to be replaced |
| | log on disk since the last checkpoint | `overdueFactor` times `MaxLogBytes` and twice the history, or what leaves room for a whole checkpoint | the same, until the checkpoint ends |
| | messages waiting for a sync | `walqueue.MaxHeld` | dropped, which Raft allows |
| | log while puts are refused for want of disk | `disklimit`'s `rations` at each frontend: for puts, for other writes, and for senders that have not just been refused | the write is refused; renewals never are |
| | applied log kept for laggards | `TailBytes`; for one that is copying, all that follows its copy, up to `CatchUpTailBytes`, unless it is silent for `copyAwaited` | the oldest goes, and is read from the disk instead |
| | log kept on disk for them, beyond a checkpoint (`catchup.Archive`) | [in proportion to the state](../docs/capacity.md#catching-up), while there is room; one read at a time for each peer | it is released, and they copy state instead |
| | requests for a change of members that come before a new leader's first commit | one batch | the older is dropped, and its frontend sends it again |
| | requests for a change of members whose roll call is under way | `maxRollCalls` | the oldest begins again |
| | a far follower's open polls | `maxPolls` | further reads ask the leader |
| | read rounds awaiting a quorum | `readindex.MaxRounds` | further requests share the next |
| | entries with the state loop | `entriesAhead` entries within an eighth of `WindowBytes`; at least twice `BatchBytes`, and two entries | the rest wait in the log |
| | reads, and lookups of repeated writes, with the state loop | counted at the frontend | refused there |
| | watches' tasks for the state loop | `maxTaskBytes` | clients' work waits in `node`'s backlog |
| | responses on their way back from the state loop | `state.MaxResultBytes` | it applies and reads no more |
| | long reads in progress | `state.MaxLongReads`, `longReadsAClient`; `ResponseBytes` for their responses, and for memory being prepared; one more of up to `LargestResponseBytes` | the rest wait their turn, counted at the frontend |
| | pieces that wait for the disk's owner | one for each peer, backup and archiver, the scrubber and the filling of new space | each waits for its last |
| | checkpoint chunks for the disk | `checkpointer.ChunksInFlight` of `BatchBytes` | the checkpoint pauses |
| | a catch-up's pieces | the path's window; with what waits for the receiver's log or disk, twice `FetchBytes`; one stream a peer | the donor waits for credit |
| | backups' chunks | two runs of `chunksAnExport` of `BatchBytes` each, for `node`'s `maxBackups` and a scheduled one | a backup waits for its reader; a further one is refused |
| | notes of applied entries, for archivers | one for each KiB of `TailBytes` | the oldest go, and an archiver that needs them has a gap |
| `health` | unanswered probes of one peer | `maxProbes` | newer ones are not timed |
| `watch` | events for a full stream | none are queued | the watcher lags and later reads the history, or ends as compacted |
| | large responses being encoded, and the one that filled each stream, counted once for all with the same events | `Watches.EventBytes`, three quarters of it for lanes that hold more than a little, and five eighths for their connections that hold any | encoding waits, and connections that hold none go first; a stream that does not read for `unreadPatience` ends |
| | other responses for a full stream | `maxWaiting`, and beyond `freeWaiting` a share of `Watches.WaitingBytes` | the stream ends |
| | requests behind a creation that waits for current users | `maxWaiting`, and the same share | the stream ends |
| | a stream's watchers; all watchers | `maxWatchers`, `maxKeyBytes`; a share of `Watches.WatcherBytes` | a new one is refused |
| `store` | keys and values | `QuotaBytes`; `StateBytes` with their overhead; under half of a quorum's disks | writes that would grow them are refused |
| | history | what [is wanted](../docs/history.md), within `HistoryBytes` and half of the unused `StateBytes`, or less on small disks | the oldest is trimmed |
| | keys of creations and deletions, for counting at past revisions | an eighth of the history's limit | older ones go, or else each count reads the history again |
| | range deletions that are being written out, or not yet settled (`deletion.go`) | `maxDeletions` | a further one is done at once, within `MaxWriteKeys` |
| | deletion markers, after the history | a quarter of the history's limit, up to `maxMarkerBytes` | the oldest go, and an export that needed them lists the records that are left |
| | what is set aside for an export's leases, sessions and results | one copy of the sessions, and a number for each record, for each of `maxSmallExports` | the least recently used export is dropped, and its reader begins that part again |
| | the freed records that copies with a fixed end have yet to send | `CatchUpTailBytes` for all of them | the least recently used is dropped, and fixes a later end from the same cursor |
| | history held back for long reads and waiting watchers | `Memory.HeldBytes` | the oldest ends as compacted, or begins again if it is a read that named no revision |
| | free space in the arena | `Memory.SlackBytes` beyond `Memory.ArenaBytes` | records are moved, and pages are returned to the system |
| | small results, in each session's ring | `freeResults` each; beyond those `maxRingResults` each, and `maxExtraResults` in all | a further one is kept with the others |
| | other results kept for retries | `session.MaxKeptBytes` or [less on small disks](../docs/capacity.md#space), `session.MaxStubs`, `session.MaxSessions` | the oldest of [those over their share](../docs/security.md#users) goes, once the newest `MaxResultBytes` are full too: its retry gets an error, and is never run again ([sessions.md](sessions.md)) |
| | leases that have expired, for `top` | `lessor.MaxExpiries` | the oldest goes |
| | unclaimed heads of locks' lines that are being timed; their evictions, and withdrawals of keys that several calls share, until a delete or the end of the lease | `timedBytes`; `lockqueue.RecordsBytes` for each kind | a further one is timed later; a further key stays; a further withdrawal ends the other calls with `Aborted` |
| `activity`, `explain` | samples of calls; slow and costly calls | `samplesASecond` for `window`; `NotableASecond` for `NotableFor` | the lowest goes |
| `spans` | sampled calls; their spans, for the collector | `queuedCalls` in a second; as many calls' spans | the newest are dropped |
| `timing` | pauses, and changes of leader | `remembered` of each | the oldest goes |
| `wal` | spare segments | `maxPoolSegments` | not kept |

Connections are limited by the process's file descriptors, less `ports.reservedDescriptors`, which are kept for the
log, checkpoints and peers, and by `--max-connections`. A client beyond that is hung up on at once.

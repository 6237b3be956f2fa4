# Every wait

[The manual](../docs/internals/waits.md) has the main waits, with their values. This inventory is kept so that a wait on one machine cannot be added unnoticed.
It lists every place where a replica or the client waits for another machine or for a disk. The loops themselves block on neither: in
package `replica` a wait is only state, kept until an event or a deadline. Names are constants in the package given, or
fields of `replica.Limits`.

A request passes through two particular machines, the replica that it was sent to and the leader, and there is a way round each: the client
hedges, and a majority replaces the leader. All else that it waits for is a quorum. `sim.TestNoRequestWaitsForOneMachine`
holds this true by freezing each replica, each disk, each pair of either and each link in turn. `sim.TestNoWaitOutlastsAPeerThatWithholdsOneKindOfMessage`
does so for a peer that looks healthy, but never sends, or never gets, one kind of message.

A caller of `client` sleeps until its call or its context ends. The limits of all its calls are kept by one timer, the scheduler.

## On a request's path

| Who | Waits for | Limit | Then |
|---|---|---|---|
| `client`, a new command | an overdue answer on its connection, so that those that follow share its packet | its hedge delay, or `maxGatheredBytes` | it is sent |
| | the next packet, while the process uses 70% of its processors (until it uses under 50%) but at most 150 µs for each call, and the client has over 250 calls a second | the least that such a call takes, 4 ms, or 16 calls | it is sent |
| `routing`, a call of a client or a relay | one replica | `lateFactor` times the median latency, between `minHedgeDelay` and `maxHedgeDelay`, or longer within those limits after a call that was late on two replicas; for a bulky request, a ping unanswered for `pingPatience`; or a verdict | a copy goes to another, if the budget for hedges allows or that replica is known to be the cause ([slowness.md](../docs/internals/slowness.md#where-a-call-goes)) |
| | two replicas, neither of which responds | half as long again | a third gets a copy, and is dialled if need be |
| | any answer, a connection, or the retry budget | the caller's context; for a keep-alive, the lease's TTL | a refusal, or `UnknownOutcomeError` |
| `client`, a new client's first calls, also over gRPC | its other endpoints, to [agree on a cluster](../docs/internals/slowness.md#which-cluster) | `judgedPollPatience` beside a verdict, `leastPollPatience`, or `pollPatience` if most are silent | it goes on with those that answered |
| `client`, a renewal | other traffic on its connection | twice `cloggedAfter` | a copy goes by connections that carry only renewals |
| `client`, a new watch from "now" whose replica is behind the client's results | a linearizable read | the caller's context | the watch ends |
| `client`, a write that may return keys | an abandoned answer on its connection | `reviewEvery` | it is sent again on another. If its result was too large to keep, the same replica hands it over to a new connection. Failing that it waits for the first, unless that is silent for `asideSilence` |
| `client`, a read or a write | room in its window, after a mark, a refusal or a replica that does not read; in a backlog, spare capacity | another call's end; `windowLasts` after the last mark; the caller's context | it is sent; `ErrTooManyRequests` |
| `routing`, a relay's call that cannot pay for a hedge | one replica | a ping unanswered for `pingPatience`, while another replies | a copy goes to that one |
| `routing`, a dial | one replica's first notice | `urgentDialWait`, or `dialWait` if no call is waiting; in the end `DialTimeout`, which doubles up to `maxDialTimeout` while dials run out of it | another is dialled beside it; it is given up |
| `routing`, a connection and its watches | notices | `silentAfter`, `deadAfter`; `electionGrace` without a leader | it is avoided, or closed once the client can pay for a dial; watches resume elsewhere |
| `routing`, a client that lacks a connection | the rest of the fleet | up to `replaceSpread`, or until a call needs one | it dials |
| `relay`, a login or a large read, which it does not hedge | one replica | a verdict; the hedges that it loses; `silentAfter`; the timeout | it moves to another |
| `relay`, a sidecar's call while it has no link; its watch on a silent relay | a link; the answer to a ping | `againFor`; the link's patience | it is refused; it moves |
| `native`, at a relay, a connection that shows a receipt | a replica's word on that | `longestPause` | it is closed |
| `relay`, a large answer that has begun to arrive | room in the heap | 2 s in its turn | it is discarded, and asked for again |
| `etcdapi`, a call | this replica | the client's deadline, and `CallTimeout` | an error; a read ends at once if the replica sheds |
| `h2`, a Watch stream on a new connection | its shard, while that is behind with a crowd, or has `arrivingSockets` in their handshakes | `longestPostponement` | it starts in its turn |
| `etcdapi`, at a relay, a connection that is about to be paced as a stranger's | a voter's word on its credential | `recognitionTime` | it is paced |
| `locks`, a contender whose key is there already | its own client's answer to a PING | the client's deadline, or the end of its connection | it fails, and leaves the key as it is |
| `locks`, a contender that has joined | a step that was refused or timed out | the client's deadline; `writeTimeout` unless the cause is load, or a claim times out | it fails, and withdraws |
| `locks`, a contender | the deletion of the key ahead of it, or of its own; its caller's answer to a PING | the client's deadline, and the holder's lease; `writeTimeout` to join or withdraw | it withdraws, or keeps trying to if the replica cannot write: without end, for up to `maxWithdrawing` calls. The frontend keeps its unanswered write for `outcomeWait`, in case that ran |
| | the commit of its claim, once it is first | the client's deadline | it withdraws; if the key was evicted first, after `claimMillis`, it joins again |
| `client`, a call whose token was refused | a login, which is hedged like a read | the caller's context; `loginTimeout` for one attempt | it is sent again under the same identity, `maxLogins` times at most |
| `login`, a login, a new password or a check for root | a quorum, to confirm this replica's users | `catchUpWait`, or half of a login's time while the replica seems well | it goes by the replica's own state |
| | the loop, and a turn at bcrypt | the client's timeout, at most `callTimeout` | refused |
| `ports`, a TLS handshake | the caller, and a turn at the processors | `GreetingTimeout` | the connection is closed |
| `gateway`, a probe | one read | `probeTimeout` | it reports a failure |
| `frontend`, a frontend's batch or read round | the leader | `NudgeAfter`, or a change of leader | it is asked again, without end if it ignores only these ([B1641](../docs/known-issues.md#calls-fail-or-a-watch-ends)) |
| `throttle`, a call over its user's rate | its turn | 250 ms | it is refused |
| `frontend`, a write other than a renewal | its sender's share of [the rate that a quorum's disks allow](write-rate.md), which is at least a twentieth of their rate | its deadline | it is refused |
| `frontend`, a write | room in its frontend's window | a change of leader, or its deadline | it is forwarded, or refused |
| `frontend`, a write at a frontend that has applied no tick for `outOfDateAfter` | a new, empty batch to come back through the log | its deadline | it is refused |
| `frontend`, a call | a leader, a quorum, and applying here | the client's timeout, at most `CallTimeout` | refused, or outcome unknown if it is a write that was forwarded |
| `frontend`, a costly write | room for its result, which its server sets aside | seven eighths of its time, or until its client leaves | it times out |
| `replica`, a read or a repeated write that is with the state loop | that loop, which waits for nothing | none while it is stuck; peers then find the replica slow | Steadyhand's client hedges; a call of etcd's API is forwarded once the replica is behind |
| `state`, a long read | room for its response, and a goroutine to prepare that memory | the same | refused |
| `replica`, the leader's entry | a quorum's syncs, its own counting as any other | `standstill.patience` while a quorum's reports say that it could; otherwise none, while a quorum is heard | the leader asks to be replaced; the calls in it time out |
| `replica`, a far follower's poll for reads | any quorum, and the commit of what it has on disk | `pollPatience` round trips to the leader, or `NudgeAfter` if no read follows | the leader is asked |
| `replica`, an append with a gap, and those behind it | the batch, from its frontend or from the leader, which is asked at once | `gapTimeout`, or a change of leader | they are dropped, and Raft sends them again, whole |
| `replica`, the leader's read round | a quorum's answers to a heartbeat, and the commit of what it has released to far followers | likewise | |

## Leadership

| Who | Waits for | Limit | Then |
|---|---|---|---|
| A follower | a slow leader | a majority's verdict; and after recent changes, `failover.firstTenure`, which [grows with each](../docs/internals/slowness.md#who-leads) | it is fenced and replaced |
| | a silent leader, with no verdict | `LeaderTimeout` | an ordinary election |
| The leader | a quorum | between one and two `LeaderTimeout` | it steps down |
| A follower that has fenced | a successor | `fenceLasts` and four round trips | the fence lifts, and is not tried again for `retryReplacementAfter` |
| A successor | the other healthy replicas' fences | a millisecond and two round trips | it campaigns with a quorum's |
| A vote, a vote request or an acknowledgement | this replica's own sync | none | the others go on without it |
| A candidate | votes | `campaignRetry`, doubling, and more if the vote of a slow disk or a distant member is needed (`patienceForVotes`) | it campaigns again |
| Anyone | a peer's report | `health.Freshness` | the peer counts as absent |
| A cluster with no confirmed majority | **every member**, and each one's disk | **none** | `status` names the missing; see [the price](../docs/guarantees.md#5-old-and-empty-disks) |

The last is the one wait for particular machines that stops the whole cluster. It is deliberate.

## Changing the members

| Who | Waits for | Limit | Then |
|---|---|---|---|
| A change | the one before it to be applied | `CallTimeout` | its outcome is unknown |
| A removal | that member, to hand over and answer its clients | `drainTime`; none if it is absent | it is removed anyway |
| A promotion, and `member replace` | the newcomer, to come within `inStepWithin` of the leader, beyond two round trips | none | it stays a learner, which nothing else waits for |
| Each step of a swap | the standby, and the voters that stay, to acknowledge the step before; or the leader to hand over | `swapPatience` in all, by the logged clock | the swap is abandoned |
| A newcomer with an empty folder | a call from any member | none | it says so every `remindEvery`, and answers no client meanwhile |
| One of at most two voters, once it has started | word that others were added | `listenTime`, and `peer.CallsEvery` more after a reboot | it campaigns |

## Catching up

| Who | Waits for | Limit | Then |
|---|---|---|---|
| A restarted replica | a leader, its rejoin entry, and its own sync of that | none; the entry is repeated every `rejoinEvery` once it has the last | it refuses calls meanwhile, and says why |
| A fetcher | its donor's next piece | `leastPatience` and `patientRoundTrips`; amid the small state, that doubles each time it is lost | it also asks one more peer in each such time, followers first, and the first to deliver is the donor |
| | a piece that was lost | the same; `longStall` while other bytes arrive; `maxSilence` from an older program | a marker shows the loss, and it asks again |
| | a donor that gives next to nothing, whether it refuses, trickles or sends what is rejected | `trialLasts`, or `trialRoundTrips`; `longStall` more amid the small state | another follower, then the leader, then each in turn, once what was asked for has come |
| | a donor of state that is only slower than `CopyBytesASecond` | the same trial; none once it has begun the small state | one that is untried, or was faster, unless it is too far to be faster |
| | anyone to get as far as its last donor | `longStall` | it starts the copy again |
| | its own disk, before, during and after a copy of state | none | meanwhile it [forwards](../docs/etcd.md#when-a-replica-is-behind) calls, or refuses them |
| A standby | its feeder, for an entry that another follower has reported | `lateFeed` and a round trip | that follower feeds it |
| A donor's stream | its receiver's credit | none | only that stream waits, and the peer's next fetch replaces it |
| A donor | a read of its own log | `longStall` | it tells that peer to copy the state |
| An export of the small state | its reader's next request | `store.smallExportIdleMillis` of logged time | it is dropped, and the reader begins that part again |

## Disks

A system call cannot be abandoned, so none of these has a limit in time. Each has a goroutine of its own, and those without a package are in `node`.

| Who | Waits for | Meanwhile |
|---|---|---|
| `writeLog` | the log's write and sync; a new segment, if none is ready; room, trying every `fullDiskRetry` | the replica applies and answers from memory, until `BacklogBytes` wait, and then [forwards](../docs/etcd.md#when-a-replica-is-behind) if the others go on; its peers judge its disk slow |
| `prepareSegments` | making, recycling and freeing segments | the log stretches its present segment, or makes the next itself |
| `fillSegments` | the disk's owner, and each piece of zeros | the log's syncs in that space cost more. As `writeLog` takes the next segment, it waits for one piece at most |
| `writeCheckpoints` | each chunk, each flush, and each step in freeing old files. The replica waits for the disk's owner between chunks, and `retryBackoff` after a failure | the checkpoint pauses, and its floor rises; at `overdueFactor` times `MaxLogBytes` of log and twice the history, or sooner where room is short, the replica takes no more entries |
| `MakeRoom` before a chunk, and `Room` after the last | `prepareSegments`; `MakeRoom` only when the disk is nearly full | the same. The loop reads only the latest measure of room, and never waits for one |
| `scrubber` | each piece that it reads back | nothing else waits for it |
| `recoverState` | reading the data folder at the start; room, if it is full | calls are refused, and `status` says why |
| `audit.Log` | the audit log's file | lines beyond `queueBytes` are dropped; a start or a stop goes on after `patience` |
| `logqueue.Writer` | standard error | lines beyond `MaxBytes` are dropped |
| the state loop, only while the state is [larger than the memory](../docs/history.md) | a page of the overflow file | the replica is judged slow, and the others go on without it |

## Connections

| Who | Waits for | Limit | Then |
|---|---|---|---|
| `peer`, one lane's sender | a dial | `dialAlone`; in the end `stuckTimeout` | the peer's next URL, or the same again, is dialled beside it; it is given up |
| | the answer to its greeting | `helloTimeout`, which doubles up to `maxHelloTimeout` while greetings run out of it | it dials again after `redialEvery` |
| | a connection of its own | `sendBackAfter` | meanwhile it sends on the one that the peer made |
| | TCP's acknowledgements, on Linux; a peer that says that it hears nothing | `stuckTimeout` | it dials again; meanwhile messages beyond `laneBytes` are dropped |
| | the peer's acknowledgement of a long message's parts | `stuckTimeout` and a round trip since the last | it dials again; what was held behind that message is lost, and sent again by its owner |
| | on the bulk lane, its turn on [a full link](../docs/capacity.md#the-link) | none; its class has a floor | only that lane waits |
| A flusher, or a client connection's own writer | its turn on a full link | none; every class has a floor | answers stay in their connections' queues, within those limits |
| `peer`, a receiver | the greeting | `helloTimeout` | it closes the connection |
| | the reading of the data folder | `noticeAfter`; in the end `maxHelloTimeout` | it tells the caller why; it closes the connection |
| | the next frame, or room in the inbox | none but TCP's keep-alive | only that connection waits |
| `rosterKeeper` | the write and syncs of a roster that was heard of | none | only it waits, and a newer roster replaces the one that is waiting |
| `ports` | a client's first bytes, or its HTTP headers | `GreetingTimeout` | it closes the connection |
| `native` | a client to take what it is sent | `writeStall` | the same |
| | a client to read why it is being dropped | `goodbyeWait` | the same |
| | the loop, for `accept-risk` | `acceptRiskWait` | an error |
| `etcdapi` | a client to take what it is sent | none for a stream, unless others want its room: then `UnreadPatience`; `writeStall` for a socket | only that stream waits, or it ends; the connection is closed |
| `forward`, a call or a stream at a replica that is behind | a peer that has a leader | `connectWait` | the replica serves or refuses it |
| `etcdapi`, a held call | this replica's writes to be answered; a majority to be heard again | `stuckHold`; `longestHold` | it is submitted; it is bounced |
| `etcdapi`, a client that was sent away | the end of slowness or shedding | its next glimpse, or `lobbyPatience` | a glimpse serves its waiting calls, and lets it in; otherwise it dials again |
| `etcdapi`, a client that logged in elsewhere | the replica to be able to serve | `asideFor` | it is let in |
| `watch`, an event for a crowd of watchers | more events to share its response, if the crowd has just had one | `longestRest`, or a progress request | it is sent |
| `watch`, a creation that would be denied or is a relay's from "now", and the requests behind it | a quorum, as a read does | `CallTimeout`; `NudgeAfter` if cut off | the stream ends, and its client resumes elsewhere |
| `etcdapi`, a watch stream that is to move | a progress notice | none; `noticeWait` if the replica sheds | it ends without |
| `h2`, a call | room for its request or response | its deadline, and `callStall` unless it is a stream | it is refused, not having run |
| `node`, the loop of a starved replica | goodbyes to be written, without blocking, to etcd's own clients | `GoodbyeTime` | it goes on |
| `ports`, accepting clients while starved | those goodbyes, and answers to the writes of etcd's own clients | `GoodbyeTime`; `preoccupiedFor` | it accepts again |
| `ports`, stopping | HTTP requests under way | 3 s | their connections are closed |
| `etcdapi`, shedding | writes in flight | `shedGrace`; when stopping, `closeGrace` and then `answerGrace` | their connections are closed, once each client has been told which calls were read |

## Stopping, and operators' commands

| Who | Waits for | Limit | Then |
|---|---|---|---|
| A replica or relay that is told to stop | those who wait there for locks to withdraw, after `retryGrace` if they brought leases | `withdrawGrace` | it stops, and their keys go with their leases |
| A stopping replica | its calls to be answered, and a successor | `handOverTime` | it stops anyway |
| | its disk and standard error, to close them | none | a second signal ends the process |
| A scheduled backup | `--backup-dir` | none | after `snapshot.Stall`, `status` and a metric say that it has hung |
| A starting or stopping replica | `--backup-dir` | `backupFolderWait` | it logs an error and goes on |
| `steadyhand status` | all endpoints at once | `--timeout`; `stragglerGrace` once only members judged slow are left | the silent are described as the others see them |
| A new leader, asked to move | its first commit, and `TickEvery` | the call's deadline | the call fails |
| The leader, asked to move | **its heir**, while reads and writes pause | `attemptLasts` and four round trips | it goes on, and tries again after `moveRest`, `moveAttempts` times in all |
| The leader of two, to be removed | **its heir**, while reads and writes pause | the same, and twice the heir's round trip and sync, up to 2 s more | it goes on, and tries again while the request stands |
| A backup | a quorum's word that the replica is current | `confirmTimeout` | it is marked as stale; a scheduled one is put off |
| | its reader, or its disk | none | only that backup waits |
| A backup, before it begins | a quorum's read index, and its own replica to apply that | the caller's deadline; `confirmTimeout` without a quorum | it is refused, unless the caller accepts a stale one |
| `steadyhand snapshot save` | a replica's next bytes | `snapshot.Stall` | it asks the next replica |
| `steadyhand archive` | the next byte from a replica; from S3 | `--timeout`; 5 or 10 s, doubled at each attempt up to 40 s | it moves to another replica; it tries again. No replica waits for it. |
| `steadyhand accept-risk` | each endpoint; then a leader | `--timeout`; `electionWait` | an error |

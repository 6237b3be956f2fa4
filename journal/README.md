# Journal

The journal says why Steadyhand is built as it is. Each entry has one problem, the options, what was measured, and what went wrong. Its figures are of its own time.
If you are new, read the first page of [the architecture](../docs/internals/architecture.md), which describes the code as it is now, and then the ten entries below. [The full index](#the-full-index) follows them.
[What is left](what-is-left.md) lists the goals that were missed.

## The ten decisions that matter most

The first five keep the cluster fast while some replicas are slow.

1. **[A slow leader is replaced without its help](who-leads.md),** on evidence that load cannot produce. Judging by lateness failed, since the busiest replica is always the latest.
2. **[Each client routes by its own measurements](routing.md),** and sends a late call to a second replica. When replicas told clients to move, up to 48,000 of 60,000 commands a second landed on one.
3. **[An overload waits in the clients](congestion.md),** because a long queue in a replica lowers what it can answer.
4. **[One scheduler owns the link](link-owner.md), and [one the disk](disk-owner.md),** so that the log goes first. Before that, a burst on narrow links looked like slowness, and changed the leader three times.
5. **[A standby takes a slow voter's vote](standbys.md),** since two slow replicas of five leave no slack. A model showed four ways in which that could lose a write, and each has a rule.

The next three keep its answers right.

6. **[Every write has an identity, and runs once](sessions.md).** That makes second copies safe, and with bounded state, since a write whose result was forgotten is refused.
7. **[A replica that starts does not trust its disk](rejoin.md).** Raft assumes that a disk never goes back in time, and can lose a write if one does. The price is that after a power cut an election needs every voter.
8. **[Leases expire by ticks in the log](lease-clock.md),** and not by the leader's timers, which would start again at each change of leader.

The last two shape the code.

9. **[The core does no I/O](one-loop.md),** so a slow disk cannot stop the protocol, and [a simulator](simulator.md) can replay it under seeded faults. When its one loop filled a core, [the store got a second](state-loop.md).
10. **[Keys and values live in memory, off the Go heap](store-layout.md).** On the heap, 200 MB gave a p99 of 43 ms. Two layouts on Pebble were built, and needed two or three more cores.

## Words in the entries

The entries use [the architecture's terms](../docs/internals/architecture.md#terms), and some that the manual does not.

| In an entry | Meaning |
|---|---|
| the referee | An independent load generator and checker, which is not part of this repository. [The lab](../docs/internals/testing.md#the-lab) does the same job here. |
| door | A replica's frontend. |
| run, boot | One process of a member, and its incarnation. A run may also be a benchmark's. |
| party | A tenant. |
| stock client | etcd's own client. |
| laggard, tail | A follower that is catching up, and the part of the log that is in memory. |
| B and a number | A [bug](#bugs). |

## The full index

[Consensus](#consensus), [slowness and load](#slowness-and-load), [clients](#clients), [state and disks](#state-and-disks), [etcd's API and operators](#etcds-api-and-operators), [evidence](#evidence), [inventories](#inventories), [designs that lost](#designs-that-were-built-and-lost) and [bugs](#bugs).

### Consensus

- [state-loop](state-loop.md): the store and the watches get a loop of their own, which exchanges batches with the consensus loop.
- [replica-parts](replica-parts.md): the replica's 394 methods become a loop and parts that own their state, with the same simulated runs.
- [version-4](version-4.md): the next cluster version, and the protobuf numbers of each topic.
- [seconded-reads](seconded-reads.md): among three voters a follower's read takes one round trip.
- [one-loop](one-loop.md): one goroutine owns the protocol, the store and the watches, and long work is sliced.
- [frontend-batches](frontend-batches.md): many small maps lost the throughput; rows for holders, a cache for duplicates, and the frontend as a part.
- [rejoin](rejoin.md): a restarted replica is unconfirmed until it has caught up, and an election needs a confirmed majority or every member.
- [resume](resume.md): a restarted process votes by a record in its machine's memory, once a quorum knows of no later run (B307).
- [evidence-of-a-later-cluster](evidence-of-a-later-cluster.md): old disks do not go on against a record, the flags or a call, and what no rule can do.
- [outgrowing](outgrowing.md): a cluster grows only once its first members could not go on alone by their own flags.
- [membership](membership.md): a replica follows the newest committed roster that it knows of, even one ahead of its log.
- [standbys](standbys.md): a standby takes a slow voter's vote by a promotion and then a demotion, and the rules that keep former voters from electing a leader.
- [absent-voters](absent-voters.md): a removal that would cost the quorum waits 2 s for paused voters before it is refused.
- [bad-links](bad-links.md): two replicas that cannot reach each other send their messages by way of a third.
- [slow-links](slow-links.md): so do two whose link is only slow, and a leader that needs such a link hands over.
- [link-estimate](link-estimate.md): a catch-up streams against credit, with a window and a timeout that follow the path.
- [long-messages](long-messages.md): on a narrow link a long message goes in paced parts, which heartbeats and reads can pass.
- [catch-up](catch-up.md): send the log while it is in memory, then the changed keys, and everything only as a last resort.
- [catch-up-demand](catch-up-demand.md): a catch-up states one demand, which every brake takes as its floor; what it costs clients on a full link.
- [donor-race](donor-race.md): a late piece is asked of rivals too, and nothing is given up by the clock.
- [zones](zones.md): a zone only breaks ties, no swap gives one a quorum, and the lead returns to its zone after a wait that doubles.
- [feeding](feeding.md): a standby is a laggard that never catches up. Whole entries filled its feeder's link.
- [fewer-hops](fewer-hops.md): far followers commit, and confirm reads, without the leader.
- [opaque-batches](opaque-batches.md): a batch is encoded once, and the leader only walks its bytes.
- [wake-ups](wake-ups.md): one entry for each sync, a loop that sleeps longer, and what made the tail at 180,000 writes a second.
- [gathered-input](gathered-input.md): clients are read once for each batch; the other trials that lost, the aims that are missed, and what bounds the write path.
- [write-path](write-path.md): why replicas stopped at three cores of four, and what raised the ceiling by a tenth or two, and not by half.
- [fan-out](fan-out.md): doors spread their batches, at first with a flag and then always; why catch-up was slow on shared machines.

### Slowness and load

- [who-leads](who-leads.md): replace a leader for silence, or on evidence that load cannot produce, within one budget.
- [link-owner](link-owner.md): one owner sends just under the link's rate, the quorum first, so that load no longer looks like slowness.
- [links](links.md): judge a link by its least round trip and by what it delivers when full, and keep backlogs off the leader's.
- [random-workloads](random-workloads.md): ten random workloads on real replicas; replace a lossy leader at once, and pass over a follower with a small quota.
- [noisy-machines](noisy-machines.md): give a distant leader more time, in proportion to the round trip; runs on separate machines, and creeping load.
- [two-slow-in-zones](two-slow-in-zones.md): the leader's leeway follows the jitter, and loss is acted on sooner (B513).
- [busy-or-slow](busy-or-slow.md): a busy state loop or disk passed for slow, and slow replicas for saturation (B511, B512, B514); throughput in an overload.
- [detector](detector.md): accuse by time spent late against a quorum's own delays, and not by a fixed timeout; since replaced by [who-leads](who-leads.md).
- [retransmission](retransmission.md): count lost packets as evidence, since hiding the loss only blinds the detector.
- [hedging](hedging.md): keep both hedges and pushed verdicts, and let one hedge scout for the rest; since replaced by [routing](routing.md).
- [stock-clients](stock-clients.md): an HTTP/2 server of our own bounces the calls of etcd's clients, and sends them away.
- [fewer-guesses](fewer-guesses.md): logins are passed on, and a bounce is also a refusal, so that steering guesses less about a client.
- [admission](admission.md): one window, steered by the round trip; refusals only for a growing queue; expiry waits for late renewals.
- [backlogs](backlogs.md): an overload ends with its cause: one window for reads, writes and refusals, fresh calls first, and a paced backlog.
- [backlog-pace](backlog-pace.md): a backlog asks only for the rate that it needs, and a flooded replica gets one probe at a time.
- [congestion](congestion.md): a long queue in a replica lowers goodput, so marked answers keep an overload in the clients.
- [background](background.md): one budget for copies and huge reads; a checkpoint adds 0.3 ms to the median.
- [overload](overload.md): the first rules for overload, since replaced.
- [starved-machines](starved-machines.md): where every answer is late, the door waits for a long queue before it refuses modest clients (since replaced).
- [huge reads](huge-reads.md): the memory for a large response is prepared off the loop, and a relay gives such reads their own link.
- [memory-in-proportion](memory-in-proportion.md): 100 MB in 512, refs of four bytes, steps that grew with the state, and faster backups.
- [fifteen-gigabytes](fifteen-gigabytes.md): 15 GB under load, and what made restarts, rebuilds and backups quicker.
- [restart-time](restart-time.md): replay and a copy slow a restart, and pacing slows a backup. B610: a skipped step passed.
- [memory-ceiling](memory-ceiling.md): the store moves records out of sparse pages, the runtime has a memory limit, and watch delivery is sliced by party.
- [healthy-tail](healthy-tail.md): no tuning moved the healthy p99, but fresh memory did, so buffers are reused and the heap is touched ahead.
- [routing](routing.md): clients spread their calls and move by the races that replicas lose; verdicts are only hints.
- [late-seconds](late-seconds.md): a collection on the leader set off a storm of hedges and dials; replicas now decline hedges that cannot help.
- [busy-host](busy-host.md): the floor that random pauses set, and the backlog that keeps us above it; declined hedges are refunded after a stall.
- [forwarding](forwarding.md): a replica that is behind answers from its peers, and pauses no watch.
- [command-cost](command-cost.md): every command is priced before it runs; costly ones are deferred and paced.
- [shares](shares.md): dividing limits among users, addresses and strangers, and bounding the clients' part of a step.
- [hostile-clients](hostile-clients.md): an overview of the defences against one bad client, measured under attack and without one.

### Clients

- [native-client](native-client.md): frames on TCP or TLS, and not a gRPC stream, with a budget for retries.
- [client-backlog](client-backlog.md): shallow stacks, one timer and gathered commands make a client cheaper when it falls behind.
- [client-connections](client-connections.md): one poller and one flusher serve every connection, and the program paces its own collections.
- [connection-shards](connection-shards.md): a poller and a flusher for every four cores; waking by the batch showed no gain.
- [resting-workers](resting-workers.md): streams without goroutines, a paced broadcast, and crowds that connect or leave.
- [crowds](crowds.md): a fleet that reconnects: sockets outside the runtime, input that gathers, and renewals before watches.
- [crowds-answers](crowds-answers.md): where a reconnecting fleet's answers waited, and how much of the wait is the clients' own.
- [client-cost](client-cost.md): where a client spends its time, and attempts to spend less.
- [cheaper-client](cheaper-client.md): packets that calls share in a busy process, bare clients in the lab, and B650.
- [client-storms](client-storms.md): fewer hedges in an overload, and fewer dials after a stall (B570, B571, B572).
- [relays](relays.md): stateless relays hold a large fleet's connections, and not replicas without a vote.
- [sessions](sessions.md): results are kept in bounded state, and what is forgotten is refused, never run again.
- [store-per-command](store-per-command.md): a ring of results for each session, faster exports, prefetching that lost, and the store's split.
- [session-shares](session-shares.md): whoever exhausts sessions or kept results loses only their own; a command that kills replicas is named and skipped.
- [crowds-of-watchers](crowds-of-watchers.md): changes that many watch share responses, and cross a relay's link once.
- [watch-pools](watch-pools.md): a relay pools resting watches, merges them across credentials, and moves them at a bounded pace.
- [shared-client-logic](shared-client-logic.md): which rules of a watch and of a call the client, the relay and the simulator share, and which they do not yet.
- [stranded-relay](stranded-relay.md): why a plain gRPC watch waits on a relay that reaches no replica, as on etcd.
- [fleet-leases](fleet-leases.md): cheaper expiry, sets from relays and clients, and a frozen relay.
- [sidecars](sidecars.md): a relay beside each worker: what it costs there and upstream, and what made chains of relays unsound.
- [relay-health](relay-health.md): how relays are judged, when one sheds its clients, and the rolling restart.
- [other-languages](other-languages.md): a health service and channel settings for Python and Node, and their scenarios.
- [test-package](test-package.md): a test runs its own program again as each replica.
- [lists-and-mirrors](lists-and-mirrors.md): a page is fetched during its round, and a busy watch leaves a slow replica.
- [caches-traced](caches-traced.md): why lists and calls of etcd's client were slow, and a quicker round for pages that gained nothing.

### State and disks

- [store-layout](store-layout.md): keys and values live in pages off the Go heap, and not in Pebble.
- [owners-in-the-store](owners-in-the-store.md): leases, locks' lines and garbage collection get their own types, and nothing embeds the store.
- [lease-clock](lease-clock.md): leases expire by capped ticks in the log.
- [Renewals as sets](lease-sets.md): a table for a million leases, and ticks in true time.
- [held-up-renewals](held-up-renewals.md): three doubts about when leases end, none of which was a bug.
- [quiet-watches](quiet-watches.md): a watch resumes from before the trimmed history by proving that it missed nothing.
- [log-format](log-format.md): recycled segments, one sync for a group commit, and a torn end told from damage.
- [export-by-revision](export-by-revision.md): state is copied in the order in which it was written, with nothing pinned.
- [churn](churn.md): an export that has missed deletions lists the records that are left, so no copy or checkpoint starts again.
- [small-state](small-state.md): leases, sessions and results are exported in parts, by setting aside what is about to change.
- [checkpoint-chain](checkpoint-chain.md): checkpoints are a chain of increments, with no manifest.
- [busy-disk](busy-disk.md): a checkpoint gets only what the log leaves of the disk, and segments are not zeroed.
- [small-disks](small-disks.md): a replica keeps room for one whole checkpoint, since nothing else can free its disk.
- [restart](restart.md): loading is spread over several goroutines, and a replica that has caught up takes etcd's clients back at once.
- [lineage](lineage.md): histories have identities, so that those parted by a restore or by `accept-risk` are never merged or served as one.
- [revision-jump](revision-jump.md): a new history begins with a jump in the revision.
- [backups](backups.md): a backup is an export, and a restore founds a cluster with a new token.
- [archive](archive.md): the log between backups, why it cannot be replayed alone, and a format with no manifest.
- [past-pages](past-pages.md): a page at a past revision is counted from the index, less what has been created and deleted since.
- [retention](retention.md): the leader logs a revision to trim to, by age, size and the lists under way.
- [range-deletion](range-deletion.md): a range of any size is deleted at once, and its markers are written afterwards.
- [late-checkpoints](late-checkpoints.md): a copy waits for a checkpoint that is due, and a checkpoint does not rest for stolen time.
- [lean-checkpoints](lean-checkpoints.md): under heavy writes, checkpoints leave the history to the log.
- [disk-share](disk-share.md): one limit on the disk's rate, of which checkpoints get what the log leaves.
- [write-rate](write-rate.md): a checkpoint and the writers get their paces from one measured ratio, so that the log never has to stop.
- [disk-owner](disk-owner.md): all work on the disk asks one scheduler, and on small disks the history gives way to the log.
- [offline-salvage](offline-salvage.md): why `--skip-command` was deleted, and what replaced it.

### etcd's API, and operators

- [releases](releases.md): which commit each numbered release is, and how a user tells them apart.
- [rolling-upgrades](rolling-upgrades.md): a cluster version in the roster switches formats at one entry, and an old program ends by itself.
- [packaging](packaging.md): the chart follows the restart rule, and its containers are checked under runc. With B790, an update that never ended, and B820, a token that could change.
- [etcd-metrics](etcd-metrics.md): data for etcd's alerts and dashboard, without false alerts. With B821, a quota of 0.
- [etcd-compatibility](etcd-compatibility.md): compare with a real etcd, and run Kubernetes' storage tests.
- [canonical-answers](canonical-answers.md): one header and not two, and no answer from a disk that has not caught up.
- [etcd-common-suite](etcd-common-suite.md): etcd's own tests run against a record of what etcd does, and each difference has a reason.
- [robustness](robustness.md): etcd's robustness validators all run, on the committed requests exported from our own log.
- [audit-log](audit-log.md): the replica that runs a call logs it when it answers, through three bounded queues, and records its gaps.
- [quotas](quotas.md): a prefix is counted in slices, a full store keeps a reserve, and every replica keeps a user's whole schedule.
- [etcd-doors](etcd-doors.md): the gateway and locks call the gRPC handlers in the process, and each of etcd's flags is explained or refused.
- [access-that-lasts](access-that-lasts.md): why a cut-off replica, a token in use and an open connection outlast a revocation or an expiry.
- [security](security.md): credentials travel with each command, tokens are sealed and not logged, and TLS runs on the poller.
- [console](console.md): replicas exchange their figures outside the loop, so any one can describe the slow one.
- [on-call](on-call.md): a fixed sample of calls, half by work and half by number, names who causes load.
- [stages-of-a-call](stages-of-a-call.md): where a slow call's time went, from durations that replicas pass on. Tracing every call cost a sixth of the reads, so quick ones are sampled.
- [export-to-etcd](export-to-etcd.md): writing a backup as a snapshot of etcd.
- [tokens-in-use](tokens-in-use.md): replicas share when each simple token was last used, and why receipts stay.
- [jwt](jwt.md): who checks what, and why the log holds a claim.
- [http2-limits](http2-limits.md): the HTTP/2 server passes all of h2spec, and charges what a call holds to its caller.

### Evidence

- [gate-with-the-owners](gate-with-the-owners.md): the first runs of the gate after the disk and the link got their owners, all but one of them void.
- [gate](gate.md): where the gate's time goes; why a client with TLS holds a third connection, long collections are made rarer, and a shrinking file commits the journal.
- [final-measurements](final-measurements.md): the gate and the other full-size runs on the final code; the gate passed once in five.
- [new-space](new-space.md): why a growing log used up the operations that a cloud disk allows, and when its space is written with zeros.
- [one-clock](one-clock.md): where a call's time goes across zones on two kinds of host, what shorter queues and overlapping syncs gain, and what stands in the way.
- [where-the-time-goes](where-the-time-goes.md): the main job on separate machines, stage by stage and beside the hardware's limit, what breaks first under more load, and why a replica catches up more slowly on a large disk.
- [scripted-tests](scripted-tests.md): each guard around Raft has a script that fails without it, and writing them found a lost write.
- [simulator](simulator.md): the real replica, store and log run under seeded faults in simulated time.
- [fresh-seeds](fresh-seeds.md): how often a run of fresh seeds fails, and what the failures were.
- [whole-nodes](whole-nodes.md): real replicas, relays and clients run under faults in virtual time, and catch what the simulator cannot reach.
- [assertions-in-servers](assertions-in-servers.md): servers check their invariants, and only those of one replica's own state stop it.
- [simulated-load](simulated-load.md): with processors and links of limited capacity, the simulator shows a fault at peak and a noisy machine.
- [lab](lab.md): answers are checked against the store's revisions, with porcupine as a second opinion.
- [lab-clocks](lab-clocks.md): the offsets between machines' clocks are measured from the record, which replaces a fixed allowance.
- [baseline](baseline.md): the runs against which later versions are measured.
- [histories-after-the-fixes](histories-after-the-fixes.md): each promise, its check and the result, after most of the bugs below were fixed.
- [check-of-new-histories](check-of-new-histories.md): an attempt to break the revision's jump, `init`, the initial settings and the locks.
- [check-of-old-disks](check-of-old-disks.md): an attempt to break the restart rule, the marks against forks, salvage and the upgrade.
- [check-of-leases-and-limits](check-of-leases-and-limits.md): an attempt to break renewals as sets, tokens, certificates, large requests and probes.
- [check-of-standbys](check-of-standbys.md): an attempt to break swaps, the reads of standbys, and seconded reads.
- [check-of-the-fourth-version](check-of-the-fourth-version.md): the promises of the owners, the waiting room, swaps, quotas and the audit log, against recorded histories.
- [check-of-the-archive](check-of-the-archive.md): what the archive promises, against recorded histories, wrong clocks and damage.
- [final-check](final-check.md): each promise, its check and the result, after the last fix.
- [outside-checks](outside-checks.md): the outside scripts of earlier bugs, bad input and Kubernetes on the final code, and each script that showed or could not run.
- [chance-failures-on-real-processes](chance-failures-on-real-processes.md): the tests with real processes, repeated under load and pauses, and what failed.
- [check-of-the-third-version](check-of-the-third-version.md): attempts to break the fixes from B900 on, and their leads.
- [check-of-restarts-disks-and-logins](check-of-restarts-disks-and-logins.md): six independent tests, and their leads.
- [check-of-proxies-upgrades-and-slowness](check-of-proxies-upgrades-and-slowness.md): nine more.
- [check-of-reuse](check-of-reuse.md): an attempt to break reused memory, shared watch responses, and rolls to and from the last release.
- [admitted-faults](admitted-faults.md): the fate of each fault that was admitted outside the known issues.
- [fleet-check](fleet-check.md): an attempt to break pooled watches, a fleet's leases, large answers, forwarding and tokens in use.
- [storage-and-history-check](storage-and-history-check.md): an attempt to break lean checkpoints, long histories, past pages, catching up from a disk and starts, and a review of five changed checks.
- [check-of-the-stages](check-of-the-stages.md): an attempt to break the state loop, the rings, the shares and the shards, and two late leases (B416).
- [consensus-check](consensus-check.md): an attempt to break direct commits, fan-out, messages in parts and forwarding.
- [core-check](core-check.md): an attempt to break hedged writes, the gateway's codec, the quieter loop and the pacer.
- [upgrade-check](upgrade-check.md): an attempt to break rolling upgrades, the finalize and canaries.
- [promises-checked](promises-checked.md): each promise, its check and the result, before `cae2f07e`.
- [promises-checked-again](promises-checked-again.md): the same, on the final code.
- [manual-check](manual-check.md): the manual followed as written, and the upgrade from `e153f93`.
- [last-changes-check](last-changes-check.md): an attempt to break `top`, the handling of new connections, and the client's pooled buffers.
- [late-fixes-check](late-fixes-check.md): an attempt to break the last fixes to founding, the log, small disks and rejoins.
- [cost-of-the-fixes](cost-of-the-fixes.md): the referee on the code before and after them.
- [cost-of-right-answers](cost-of-right-answers.md): checksums, checked records and timed calls cost a flood of reads 4 to 9%, and the write ceiling up to 4%.
- [measured](measured.md): the figures that the README once gave, with their commits.
- [single-loop-performance](single-loop-performance.md): the figures that the manual once gave, TLS and long runs among them.
- [sweep-cells](sweep-cells.md): every one of the 126 faults, for two earlier designs and for etcd.
- [two-minute-stall](two-minute-stall.md): the rare late seconds of those runs were the machine's, found by sorting them by the time of day.
- [fault-runs](fault-runs.md): long runs of random faults, and power loss on five machines.
- [machines](machines.md): the first runs on separate machines, and the two defects that only they showed.
- [machines-with-spreading](machines-with-spreading.md): separate machines with and without spreading, three zones, and 40,000 clients.
- [audit](audit.md): each promise, its check and the result, with the checks made before reading the code.
- [right-answers](right-answers.md): the wrong answers that five audits missed, sorted by the kind of mistake.
- [new-user](new-user.md): the README and every example, followed from a fresh clone on two cores, and what that found.
- [cold-reading](cold-reading.md): one write, one change of leader and one restart, followed from the architecture page by two models that were new to the code, and the names that changed.
- [constants](constants.md): 68 copies of constants removed with no value changed, and why the goal of under 1,462 was missed.
- [newcomers-walk](newcomers-walk.md): a model that had read only the manual deployed and operated a cluster, and what stopped it was mended.
- [quick-ci](quick-ci.md): how the stages of CI overlap without starving each other, the everyday gate, and the ceilings.
- [chance-failures](chance-failures.md): how the stages unit and race were searched for tests that fail by chance, and what was found.
- [test-changes](test-changes.md): every changed test, and its separate review.
- [sweep](sweep.md): the 126 faults on the new design; a hung disk fills its window, a pair meets a delay four times, and every store grows at once.
- [discard-excused-damage](discard-excused-damage.md): the simulator excused too much damage.
- [width](width.md): every kind of call beside etcd, and JSON without decoding.
- [idle-and-width](idle-and-width.md): what an idle replica costs, and each kind of call, beside etcd.
- [width-since-0.6.0](width-since-0.6.0.md): what the fixes cost the ceilings, a way to time a change of 1%, and why cheaper gets are no more gets.
- [staged-core-measured](staged-core-measured.md): the first stages timed beside the single loop, and what fresh seeds found.
- [zones-and-peak-measured](zones-and-peak-measured.md): full-size runs across zones and at peak; 180,000 writes a second miss their p99, and plain writes cost more than before.
- [random-in-zones](random-in-zones.md): five random workloads across zones on a busy machine, of which three missed; loss without the short retransmission timeout.
- [stall-at-peak](stall-at-peak.md): the stall at 150,000 a second is the generator running out of heap; what a catch-up costs when a fault ends; B830 to B833.
- [machines-in-zones](machines-in-zones.md): whether the promise holds on separate machines, in three zones and on capped disks.
- [musts-measured](musts-measured.md): 25 full-size runs of the larger target, and which goals they meet.
- [final-runs](final-runs.md): the last full-size runs, and which goals they meet.
- [larger-target](larger-target.md): what zones, disks, the fleet, large state and throughput still lack.

### Inventories

Unlike the other entries, these are kept up to date.

- [every-wait](every-wait.md): each place that waits for another machine or a disk, its limit, and the way round it.
- [every-queue](every-queue.md): each queue, its limit, and what happens when it is full.

### Designs that were built and lost

Their code is kept, in one of two places. The entry that links each has its figures.

- **Patches in [data/](data),** beside the raw results. Each applies to the code of its time: `git log -- journal/data/NAME.patch` finds that.
- **Commits that a later one undid,** which `git show` displays. These are the largest:

| Design | Commit | Entry |
|---|---|---|
| The store on Pebble | `a798801` | [store-layout](store-layout.md#against-pebble) |
| The native protocol on a gRPC stream | `d4ca8ff` | [native-client](native-client.md#against-a-grpc-stream) |
| Whole checkpoints, with no chain | `ffcce74` | [checkpoint-chain](checkpoint-chain.md#whole-or-incremental) |
| Replicas that take turns at checkpoints | `0d7268b` | [busy-disk](busy-disk.md) |
| A fixed limit on the leader's silence | `6281042` | [who-leads](who-leads.md) |
| A home replica and a standby for each client | `c0ad4b1` | [routing](routing.md) |
| Hiding packet loss, without counting it | `fb7903c` | [retransmission](retransmission.md) |
| Spacing batches by the queue between replicas | `4c8f266` | [overload](overload.md) |

### Bugs

One file for each bug that was found at or after `db2dd87`. Those that are still open are the [known issues](../docs/known-issues.md).

- [B1](bugs/b01-empty-replica-root.md): an empty replica took everyone for root.
- [B2](bugs/b02-backup-outlives-right.md): a backup outlived the right to it.
- [B3](bugs/b03-lent-session.md): a client could use the session that a replica lends.
- [B4](bugs/b04-many-leases.md): a checkpoint with fifty million leases could not be read back.
- [B5](bugs/b05-second-founding.md): an emptied founder founds a second cluster.
- [B6](bugs/b06-other-cluster.md): a new member joins another cluster.
- [B7](bugs/b07-short-log.md): a shortened log file passed for a torn write.
- [B8](bugs/b08-refused-but-applied.md): through a relay, writes that ran were answered "too many requests", and large results were lost.
- [B9](bugs/b09-hedge-drops-result.md): a hedge's error was taken for the write's result.
- [B10](bugs/b10-abandoned-campaign.md): an abandoned Campaign undid a Proclaim, and an abandoned Lock came back after Unlock.
- [B11](bugs/b11-late-join.md): a Lock or Campaign that had timed out landed late, and undid its retry.
- [B12](bugs/b12-request-id.md): the Go client ignored `steadyhand-request-id`.
- [B13](bugs/b13-pruned-backups.md): an empty cluster deletes the lost one's backups.
- [B14](bugs/b14-backup-of-another-cluster.md): a backup of the wrong cluster.
- [B15](bugs/b15-interrupted-restore.md): a restore that was cut short left a folder that founded an empty cluster.
- [B16](bugs/b16-skip-later-writes.md): `--skip-command` undid later writes.
- [B17](bugs/b17-falsely-healthy.md): a cluster that took no writes was called healthy.
- [B18](bugs/b18-short-revocation-list.md): a revocation list that was cut short let a revoked certificate in.
- [B19](bugs/b19-revived-tokens.md): setting an earlier hash again revived old tokens.
- [B20](bugs/b20-damaged-folder.md): one start without a sound base destroyed the intact files.
- [B21](bugs/b21-response-bursts.md): in a burst, writes ran and then failed for want of room for their responses.
- [B22](bugs/b22-stranger-cluster.md): a client or a relay moves to an unrelated cluster.
- [B23](bugs/b23-lapsed-risk.md): an acceptance of risk that had lapsed still decided an election.
- [B24](bugs/b24-watch-shows-own-write.md): a watch from "now" showed its caller's earlier put.
- [B25](bugs/b25-values-traded-for-keys.md): a full store took millions more keys.
- [B26](bugs/b26-history-overshoot.md): large writes after small ones overran the history.
- [B27](bugs/b27-restart-overshoot.md): a restart needed far more memory than running did.
- [B28](bugs/b28-delete-stops-trim.md): nothing was trimmed beside a large delete.
- [B29](bugs/b29-long-keys-leak.md): deleted long keys stayed in the index.
- [B30](bugs/b30-unread-range-streams.md): unread RangeStream calls killed a replica.
- [B31](bugs/b31-json-memory.md): JSON requests' headers killed a replica, and large responses doubled its budget.
- [B32](bugs/b32-uncharged-watches.md): Denied watches killed a relay, and swelled a replica.
- [B33](bugs/b33-working-members.md): a change of members could cost the quorum.
- [B34](bugs/b34-last-backup.md): with users, the last backup could not be taken.
- [B35](bugs/b35-endless-copy.md): a restarted follower copied the state again and again.
- [B36](bugs/b36-far-voter.md): an election that needed a distant member never ended.
- [B37](bugs/b37-moved-then-emptied.md): a moved member never returns from a lost disk.
- [B38](bugs/b38-replayed-skip.md): an emptied replica replayed a skipped command.
- [B39](bugs/b39-kept-folder.md): one kept folder blocks a restored majority.
- [B40](bugs/b40-full-btrfs.md): on btrfs a full disk made the replica exit.
- [B41](bugs/b41-login-panic.md): `client.New` panicked with a password and `RejectOldCluster`.
- [B42](bugs/b42-json-stream-panic.md): a JSON stream that ended early made net/http panic, and cut the next request.
- [B43](bugs/b43-missed-replacement.md): with peer TLS, a member that missed a replacement refuses the newcomer.
- [B44](bugs/b44-joining-over-tls.md): with peer TLS a newcomer never joins, or never stops.
- [B45](bugs/b45-small-disks.md): data within the quota filled small disks for good.
- [B46](bugs/b46-hung-and-slow-backups.md): a hung backup folder, and a slow backup, were waited for without limit.
- [B47](bugs/b47-removals.md): the last voter is stranded, and a newcomer keeps a removed ID.
- [B48](bugs/b48-renewal-streams.md): with a stream for each lease, renewals were refused.
- [B49](bugs/b49-lease-behind-read.md): a client's own large read made its lease expire.
- [B50](bugs/b50-pinned-grpc.md): gRPC calls stayed on a replica that was cut off.
- [B51](bugs/b51-balancer-removed.md): behind a load balancer, the client stayed on a removed replica.
- [B52](bugs/b52-slow-dial.md): with a name server or a name's first address down, the client and the relay never connected.
- [B53](bugs/b53-config-context.md): the end of `Config.Context` closed the client.
- [B54](bugs/b54-slow-renewals.md): KeepAlive gave up on a live lease once a commit took 2 s.
- [B55](bugs/b55-receipts.md): Through a relay, waits and watches died with their token.
- [B56](bugs/b56-leases-delay-expiry.md): a crowd of leases kept an abandoned lock (partly open).
- [B57](bugs/b57-starved-overload.md): an overload of starved replicas costs leases.
- [B58](bugs/b58-slow-reader.md): one slow reader stopped all other native answers over 4 KB.
- [B59](bugs/b59-idle-watchers.md): idle watchers slowed every write.
- [B60](bugs/b60-relay-windows.md): One client held a relay's window.
- [B61](bugs/b61-member-floods.md): requests for changes of members starved other writes.
- [B62](bugs/b62-outsiders-keep-others-out.md): outsiders kept out new TLS clients, and blinded the operator.
- [B63](bugs/b63-read-only-txn.md): read-only transactions that timed out held other clients' writes.
- [B64](bugs/b64-delete-again-stalls.md): deleting a prefix again stalled every replica.
- [B65](bugs/b65-session-flood.md): a flood of sessions made others' writes fail as forgotten (partly open).
- [B66](bugs/b66-slow-replica-refuses.md): a slow replica refused clients that had nowhere else to go (partly open).
- [B67](bugs/b67-blip-ends-watches.md): a follower's brief cut-off ended quiet watches as compacted, and failed other clients' reads.
- [B68](bugs/b68-moving-streams.md): A relay ended every stream of two watches that had to move.
- [B69](bugs/b69-second-watch.md): Through a relay, a second watch ended the first.
- [B70](bugs/b70-fan-out.md): one large write ended half of the watches on its key.
- [B71](bugs/b71-room-for-watches.md): A full connection ended watches for good.
- [B72](bugs/b72-relay-cut-off.md): A relay on the minority's side kept etcd's Go clients.
- [B73](bugs/b73-client-get-stream.md): `GetStream` of a large range failed with `client.New`.
- [B73](bugs/b73-range-stream.md): RangeStream took quadratic time beside any write.
- [B74](bugs/b74-present-read-compacted.md): a long read of the present failed as compacted.
- [B75](bugs/b75-import-after-bump.md): a snapshot of an etcd that was once bumped could not be imported.
- [B76](bugs/b76-middling-delete.md): deletes of middling size were refused.
- [B77](bugs/b77-no-discovery.md): a client that started during an election never found the other members.
- [B78](bugs/b78-history-error.md): `errors.Is` could not match a watch's `ErrHistoryChanged`.
- [B79](bugs/b79-grpc-over-http1.md): a TLS client that offered both protocols got 501 for gRPC.
- [B80](bugs/b80-false-is-refused.md): `auto-tls: False` stopped the program.
- [B81](bugs/b81-deaf-member.md): a member that could call but not be called failed all its clients.
- [B82](bugs/b82-login-in-doubt.md): A login through a relay was treated as a write in doubt.
- [B83](bugs/b83-two-out-in-a-burst.md): with two replicas out during a burst, p99 does not come back (a limit of capacity).
- [B84](bugs/b84-slow-leader-kept.md): rules kept a slow leader, or overlooked a fault, for over 5 s (partly open).
- [B85](bugs/b85-healthy-leader-replaced.md): one ordinary pause replaced a healthy leader (partly open).
- [B86](bugs/b86-chain-room.md): `TestTheChainLeavesRoomForABase` passed only on some seeds.
- [B86](bugs/b86-chosen-seeds.md): `TestNoisyVMs` passed by its seed, and some checks were eased.
- [B87](bugs/b87-documents.md): the documents contradicted each other.
- [B88](bugs/b88-starved-garbage.md): a follower that was short of CPU grew without limit.
- [B89](bugs/b89-long-write.md): on modest links, one large put set off a chain of elections (partly open).
- [B90](bugs/b90-far-dial.md): a member with a round trip over 500 ms could never connect.
- [B91](bugs/b91-logins-during-a-start.md): logins hung at a replica that was reading its folder.
- [B92](bugs/b92-outdated-logins.md): a removed member judged logins by its frozen users.
- [B93](bugs/b93-stranded-by-accept-risk.md): `accept-risk` strands clients that had followed replaced members.
- [B94](bugs/b94-lease-behind-writes.md): a client's own uploads made its lease expire.
- [B95](bugs/b95-lock-ghosts.md): a waiting Lock was bounced as not applied, and left its key in the line.
- [B96](bugs/b96-stale-cost.md): a healthy replica kept a "cpu" verdict on a quiet cluster.
- [B97](bugs/b97-hedge-narrow-link.md): on a narrow link, the client's hedges failed its large calls.
- [B98](bugs/b98-relay-pause.md): A relay's own pause ended all its watches.
- [B99](bugs/b99-resumed-watches.md): Moving a watch ended it as compacted, or stopped its notices.
- [B100](bugs/b100-range-stream-bounced.md): a follower's short pause failed GetStream.
- [B101](bugs/b101-password-checksum.md): a named request put a checksum of its password in the log.
- [B102](bugs/b102-removal-gives-up-tls.md): `member remove` sent root's token in the clear.
- [B103](bugs/b103-bad-sector.md): one unreadable page made a replica exit at every start.
- [B104](bugs/b104-upgrade-changes-lease-ids.md): an upgrade could drop the leased keys in the log.
- [B105](bugs/b105-peer-urls.md): only a member's first peer URL was dialled.
- [B106](bugs/b106-dead-accusers.md): a dead replica's accusations kept a link from its detour.
- [B107](bugs/b107-stale-door.md): after a long cut-off, new writes were "too old to be retried".
- [B108](bugs/b108-hedged-refusal.md): through a relay, a bad token could come back as a timeout.
- [B109](bugs/b109-json-writes-at-stop.md): A relay that was told to stop cut off the JSON writes that it had taken.
- [B110](bugs/b110-accept-risk-after-crash.md): after a crash, accept-risk went by the users from just before it.
- [B111](bugs/b111-learner-blocks-accept-risk.md): a learner with newer users blocked `accept-risk`.
- [B112](bugs/b112-login-without-reason.md): with passwords, a replica out of service gave etcd's clients no reason.
- [B113](bugs/b113-puts-stay-refused.md): puts stayed refused after full disks had room again.
- [B114](bugs/b114-far-leader-of-two.md): the leader of two could not be removed if the other was distant.
- [B115](bugs/b115-grpc-stranger.md): the native client's gRPC calls reached a stranger.
- [B116](bugs/b116-kept-old-folder.md): a kept folder from an earlier version blocked a restored majority.
- [B117](bugs/b117-removed-host-forges.md): with peer TLS, a removed member's machine could rewrite the roster.
- [B118](bugs/b118-upgrade-lost-disk.md): a member that lost its disk at the upgrade was never let back.
- [B119](bugs/b119-watch-stays-cut-off.md): a watch that was ahead of a cut-off replica stayed there.
- [B120](bugs/b120-far-failover.md): distant survivors kept splitting the vote.
- [B121](bugs/b121-result-window.md): Compare-and-swaps through a relay collapsed.
- [B122](bugs/b122-small-stream-compacted.md): a compaction failed a small `GetStream` with `client.New`.
- [B123](bugs/b123-put-after-timeout.md): on a narrow link, puts waited for all of an abandoned read.
- [B124](bugs/b124-lone-client-stranded.md): a slow replica took a client with one endpoint for one with several (partly open).
- [B125](bugs/b125-unused-promises.md): room that was promised and never used failed or stalled other clients' writes.
- [B126](bugs/b126-crowd-fails-calls.md): a healthy replica with 200 connections failed calls of clients with few retries (open).
- [B127](bugs/b127-damaged-file-kept.md): a damaged file kept a small disk full.
- [B128](bugs/b128-receipts-lapse.md): A receipt let an expired token read for ever.
- [B129](bugs/b129-beyond-the-budget.md): four fixes let a replica hold memory that its budget does not set aside.
- [B130](bugs/b130-refused-watch-hides.md): A refused watch hid at a replica that was cut off.
- [B131](bugs/b131-progress-behind-create.md): A relay dropped a progress request behind a stream's first watch.
- [B132](bugs/b132-future-notice.md): A relay announced a revision that did not exist.
- [B133](bugs/b133-busy-watches-stay.md): Busy watches stayed on a relay that was cut off.
- [B140](bugs/b140-unanswered-join.md): a Lock whose write ran, but timed out, left its key in the line. It proves that a candidate's key must stay.
- [B141](bugs/b141-reserved-blocks.md): root's reserved blocks were taken for a full disk.
- [B142](bugs/b142-swaps-wait-for-each-other.md): transactions with large requests waited for each other for good.
- [B143](bugs/b143-watch-after-rollback.md): after every folder was put back from a copy, new watches missed events.
- [B144](bugs/b144-removed-gives-void-token.md): a removed member gave a void token for the right password.
- [B145](bugs/b145-watch-in-step.md): with a password and two endpoints, a watch kept going to the removed one.
- [B146](bugs/b146-skip-unchecked.md): `--skip-command` still undid later writes, in three ways.
- [B147](bugs/b147-learner-saw-auth-enable.md): a learner blocked `accept-risk` if the voters missed `auth enable`.
- [B148](bugs/b148-far-removal-times-out.md): removing the leader of two, 800 ms apart, timed out.
- [B149](bugs/b149-second-leader-kept.md): under large writes, the second sick leader was sometimes kept for over 5 s.
- [B150](bugs/b150-unread-watch-keeps-room.md): unread watch streams kept the room that others waited for.
- [B151](bugs/b151-watch-after-refounding.md): a watch waited in silence after its cluster was founded afresh.
- [B152](bugs/b152-skipped-revocation.md): skipping the revocation of an empty lease lost a later put.
- [B153](bugs/b153-crowded-renewal.md): one client's large writes made another's lease expire.
- [B154](bugs/b154-slow-lease-clock.md): while commits are slow, abandoned leases last a multiple of their TTL.
- [B155](bugs/b155-far-catch-up.md): a follower over 100 ms away never caught up under a few MB/s of writes.
- [B156](bugs/b156-far-learner.md): a new member over 100 ms away was never promoted while anyone wrote.
- [B157](bugs/b157-remove-detour.md): removing the member that carried a detour cost the quorum.
- [B158](bugs/b158-endless-copy-with-leases.md): with many leases, a restarted follower still copied the state again and again.
- [B159](bugs/b159-crowd-bounced.md): a healthy replica bounced pairs of calls until they failed.
- [B160](bugs/b160-flag-removed-early.md): a replica whose skip was removed too early could run the command after all.
- [B161](bugs/b161-withdrawal-refused.md): a Lock's withdrawal that was refused for overload was not made again.
- [B165](bugs/b165-denied-by-old-users.md): a replica with old users denied calls that the cluster would allow.
- [B166](bugs/b166-receipts-too-wide.md): a receipt let an expired token begin new reads.
- [B170](bugs/b170-bursts-refused.md): a burst of middling writes from etcd's client was refused (partly open).
- [B171](bugs/b171-nested-read.md): a nested transaction that only read could end with `DataLoss`.
- [B172](bugs/b172-overdraft-without-limit.md): unread responses of writes took memory without limit.
- [B173](bugs/b173-slow-reader-stops-costly-writes.md): one slow reader made others' writes with large results time out.
- [B174](bugs/b174-steady-watcher-reset.md): a watcher that read steadily was reset as unread.
- [B185](bugs/b185-expiry-refuses-writes.md): when tokens expired, writes were refused as "too many requests".
- [B186](bugs/b186-trailer-names.md): names of trailers or parameters took a replica far beyond its budget.
- [B187](bugs/b187-import-over-budget.md): imported history was far over the memory budget, and was trimmed very slowly.
- [B188](bugs/b188-backup-folder-stops-replica.md): a backup folder that could not be written kept a replica from restarting.
- [B189](bugs/b189-current-flags-refused.md): a member refused its own folder if its flags named only newer members.
- [B190](bugs/b190-replace-namesake.md): `member replace a a` in a cluster of one waited for good.
- [B191](bugs/b191-unstarted-member.md): `status` called a cluster healthy while an added member had never started.
- [B192](bugs/b192-woken-door.md): new writes at a replica that woke from a long pause were "too old to be retried".
- [B193](bugs/b193-renewals-end-at-relay.md): through a relay, a lease was lost when its holder's token expired.
- [B194](bugs/b194-new-token-at-laggard.md): setting a password again while a follower lagged ended watches for good.
- [B195](bugs/b195-password-field.md): `client.New` ignored `Client.Password`, and emptied `Client.Username`.
- [B199](bugs/b199-two-parties-stop-watches.md): unread watches at two addresses stopped everyone's large events (partly open).
- [B200](bugs/b200-born-after-rollback.md): after a rollback of every folder, a relay's Go client could not write.
- [B201](bugs/b201-renewals-in-step.md): with a password and two endpoints, renewals never left a removed or cut-off member.
- [B202](bugs/b202-two-removed-cycle.md): watches went round in a cycle beside two removed members.
- [B203](bugs/b203-expiry-without-quorum.md): without a quorum, an expired token was never reported.
- [B204](bugs/b204-void-token-remains.md): a void token still failed KeepAliveOnce, and stalled watches.
- [B205](bugs/b205-forgotten-leader.md): a forgotten leader undid a second restore.
- [B206](bugs/b206-kept-folder-trusted.md): with `--trust-disk`, a kept folder still blocked a restored majority.
- [B207](bugs/b207-skip-race.md): skipping the winner of a race gave its key to the loser.
- [B208](bugs/b208-relay-token-leaves-key.md): through a relay, a Lock whose token expired in an outage failed and kept the lock.
- [B209](bugs/b209-lease-memory.md): leases took more memory than the budget counted.
- [B210](bugs/b210-skip-flag-upgrade.md): a skip flag that was left on stopped every replica after an upgrade.
- [B211](bugs/b211-swamp-bystanders.md): a few heavy clients had light ones, and `/health`, refused.
- [B212](bugs/b212-paced-accepts.md): a busy replica left new connections, and `/livez`, unanswered.
- [B213](bugs/b213-sparse-large-puts.md): on narrow links, occasional large puts make this module's client time out.
- [B214](bugs/b214-heir-hung.md): the leader of two turned its clients away for an heir whose disk had hung.
- [B215](bugs/b215-delayed-lock-request.md): a delayed Lock request could evict its own retry from the line.
- [B216](bugs/b216-slow-goodbyes.md): etcd's Go client took over 5 s to leave a starved replica.
- [B217](bugs/b217-one-stream-slow-commits.md): while commits were slow, leases that were renewed on time over one stream expired.
- [B218](bugs/b218-ttl-overstated.md): during a stall, `TimeToLive` promised seconds that the lease did not get.
- [B219](bugs/b219-renewals-behind-calls.md): a new stream of renewals waited in the client behind other calls, and leases expired.
- [B220](bugs/b220-middling-results-crawl.md): a burst of writes that return middling values crawled, and timed out.
- [B221](bugs/b221-login-recursion.md): a login that found no room was told "invalid auth token", and etcd's Go client logged in again without a pause.
- [B222](bugs/b222-marked-static-token.md): a watch with a marked token in `Config.Token` fell silent when the token was revoked.
- [B223](bugs/b223-auth-calls-at-cut-off.md): Auth, Alarm and Lock calls waited at a replica that was cut off.
- [B224](bugs/b224-remove-lossy-detour.md): the member that carried a detour round a lossy link could be removed.
- [B225](bugs/b225-copy-tries-far-learner.md): a near follower's copy spent many seconds on a far learner.
- [B226](bugs/b226-ready-too-soon.md): `/readyz` passed while calls were still turned away.
- [B227](bugs/b227-gap-filled-with-cut-batch.md): a follower that asked for a batch could be sent it without its writes.
- [B228](bugs/b228-leader-stuck-copying.md): a replica that was elected while it copied the state could wait for ever.
- [B229](bugs/b229-sent-away-in-outage.md): a client with a fixed token was sent away by every replica without a quorum.
- [B230](bugs/b230-starved-replica-fails-calls.md): a starved replica with thousands of etcd's clients fails a few calls (partly open).
- [B231](bugs/b231-leader-churn-lease-clock.md): changes of leader slowed the lease clock, or stopped it.
- [B232](bugs/b232-notice-repeats-event.md): the notice before a watch was moved made etcd's older clients repeat an event.
- [B233](bugs/b233-proxy-in-lobby.md): behind a gRPC load balancer, a slow replica left calls unanswered for 19 s at a time (partly open).
- [B234](bugs/b234-blip-cancels-watch.md): a one-way fault of 2 s ended a watch that required a leader.
- [B235](bugs/b235-skip-reuses-revision.md): a skip gave its revision to the next write, which watchers missed.
- [B236](bugs/b236-call-token-ignored.md): the Go client ignored a token in a call's metadata.
- [B237](bugs/b237-json-idle-race.md): a JSON client that called once a minute had calls fail.
- [B238](bugs/b238-new-user-denied.md): a client that became another user had every write denied, even those that had run.
- [B239](bugs/b239-skip-flag-stops-restored.md): a `--skip-command` that was left on stopped the replicas of a later restore.
- [B240](bugs/b240-watch-ends-with-eof.md): a new watch beside a removed member could end with EOF.
- [B241](bugs/b241-short-disk-and-restart.md): with one disk short of room, a restart of another replica stopped all writes.
- [B242](bugs/b242-short-disk-and-pause.md): with one disk short of room, a short pause of another replica failed puts and dropped the history.
- [B243](bugs/b243-empty-token.md): a call with an empty token ran with its certificate's rights.
- [B244](bugs/b244-offer-two-holders.md): a fix let two clients hold one lock, and was undone.
- [B245](bugs/b245-bump-spares-watch.md): a fix let a watch outlive a restore, and was undone.
- [B246](bugs/b246-tick-storm.md): sparing leases under saturation kept the replicas saturated.
- [B247](bugs/b247-slow-beside-short.md): a slow disk beside a short one had puts refused and the history dropped.
- [B248](bugs/b248-mapped-file-fault.md): a replica whose btrfs disk filled just after a restart crashed with SIGBUS.
- [B249](bugs/b249-token-loses-result.md): a token that expired between two copies of a write lost its large result.
- [B250](bugs/b250-mutex-adopts-key.md): a failed Lock call can release a lock that a Mutex has taken with the same lease.
- [B300](bugs/b300-observe-skips.md): Observe left out values across a copy of the state.
- [B251](bugs/b251-refused-twice.md): a watch whose stream was refused twice ended with EOF.
- [B252](bugs/b252-endless-copy-after-risk.md): after `accept-risk`, a copy of the state could go on for ever.
- [B253](bugs/b253-leftover-skip.md): a `--skip-command` that was left on skipped a new command.
- [B254](bugs/b254-second-restore.md): a second restore of one file, with the same bump, repeats revisions.
- [B303](bugs/b303-stranger-accepts-risk.md): a stranger accepts the risk where the users are lost.
- [B360](bugs/b360-proclaim-strands-key.md): a refused Proclaim kept a Campaign from withdrawing.
- [B361](bugs/b361-withdrawable-unhashed.md): the state's hash left out the withdrawable keys.
- [B362](bugs/b362-bump-by-the-clock.md): a bump that was worked out from the clock ended 28 years ahead of it.
- [B370](bugs/b370-upgraded-roster.md): a cluster that grew before the upgrade did not stop a fork.
- [B371, B372](bugs/b371-donor-refutes-claims.md): catching up from a restarted peer kept restarted processes from resuming.
- [B380](bugs/b380-outage-after-slow-commit.md): an outage soon after a slow commit used up leases.
- [B381](bugs/b381-stall-then-new-leader.md): stalls that each end with a new leader slowed the lease clock.
- [B430](bugs/b430-laggard-holds-expiry.md): after one slow commit, a renewal at a laggard held back every expiry.
- [B431](bugs/b431-noisy-vms.md): `TestNoisyVMs` blamed a fault for a stop of all machines.
- [B432](bugs/b432-stamp-across-auth.md): a late copy of a renewal counted again if authentication had been switched.
- [B433](bugs/b433-clock-behind-state-loop.md): a leader whose state loop had stalled committed writes, and logged no time.
- [B510](bugs/b510-every-checkpoint-a-base.md): with a long history every checkpoint was a base, and leaders kept changing.
- [B434](bugs/b434-folder-with-no-owner.md): the simulator demanded that a folder survive any number of flipped bits.
- [B435](bugs/b435-nearly-wide-enough.md): a leader whose link is a little too narrow stays for up to a second. Open.
- [B436](bugs/b436-burst-closes-connection.md): a burst beyond the limit could close its connection.
- [B438](bugs/b438-client-misses-only-member.md): a simulated client never asked the only member.
- [B630](bugs/b630-large-write-stops-every-leader.md): a write that stopped every replica for 150 ms replaced every leader.
- [B640](bugs/b640-wandering-queue.md): a leader whose link was only just wide enough kept its place.
- [B631](machines-in-zones.md#why-commands-failed): on a small and busy disk, a base ran out of room and stopped the log.
- [B632](machines-in-zones.md#again-after-those-two-were-mended): on small disks, a short fault cost a copy of the whole state.
- [B633](bugs/b633-rejoins-pile-up.md): a leader whose state loop had stalled logged rejoin entries without limit.
- [B760](bugs/b760-limit-sought-too-often.md): checkpoints sought the disk's limit every three seconds.
- [B761](bugs/b761-log-touches-new-memory.md): a growing log waited for new memory.
- [B770](bugs/b770-wait-outlives-the-stall.md): the wait between those entries outlived the stall.
- [B771](bugs/b771-a-path-reached-by-luck.md): the simulator ended a process during a deletion only by luck.
- [B772](bugs/b772-hasty-attempts-counted.md): the lab counted its own hang-ups as failed commands.
- [B560](bugs/b560-revocation-stalls-a-pool.md): one user's revocation held up the others' watches, or moved them to a slow replica.
- [B561](bugs/b561-unread-renewals-lost.md): without the wait for unread input, leases that were renewed on time expired.
- [B550](bugs/b550-count-misses-markers.md): a page read during a large deletion made later counts at past revisions too low.
- [B551](bugs/b551-hollow-salvage.md): a salvage from a short log kept hollow records, and the restored cluster did not serve.
- [B870](bugs/b870-salvage-runs-refused-write.md): a salvage ran a write that had been refused, and did not list it.
- [B871](bugs/b871-relay-wait-wraps.md): behind a busy relay, abandoned leases ended up to 5 s late.
- [B880](bugs/b880-new-connections-under-loss.md): under packet loss, more calls timed out on new connections.
- [B890](bugs/b890-nagle-waits-for-an-acknowledgement.md): some HTTP/1 clients waited 40 ms on every connection.
- [B891](bugs/b891-held-lock-called-free.md): `top` called a held lock free.
- [B552](bugs/b552-long-lean-chain.md): with a long history, lean checkpoints piled up and would have slowed a start.
- [B590](bugs/b590-borrowed-health.md): a replica that forwarded gave a peer's hash as its own, and an emptied one passed for healthy.
- [B591](bugs/b591-progress-goes-back.md): a progress notice could go back when a stream returned from forwarding.
- [B553](bugs/b553-bursts-outrun-backup.md): a backup or a whole checkpoint could not outrun writes that came in bursts.
- [B490](bugs/b490-commit-reads-disk.md): under a memory limit, a commit read the disk.
- [B620](bugs/b620-strangers-share-fills.md): a relay held only 1,642 watch streams with tokens from elsewhere, and then refused logins too.
- [B680](bugs/b680-stop-fails-calls.md): a graceful stop failed the writes of busy clients.
- [B681](bugs/b681-posing-as-a-relay.md): any user could pose as a relay.
- [B682](bugs/b682-repeated-renewals.md): late answers multiplied a fleet's renewals.
- [B683](bugs/b683-logins-repeat-bcrypt.md): a relay's stop made replicas check every password again.
- [B740](bugs/b740-canary-claims-an-empty-folder.md): a canary that could not join claimed an empty folder.
- [B741](bugs/b741-race-on-a-dropped-link.md): a relay raced with itself as it dropped a link.
- [B720](bugs/b720-wanted-lease-filed-twice.md): reprieving a wanted lease ended a live one.
- [B721](bugs/b721-held-renewal-too-late.md): a held repetition let a short lease expire.
- [B722](bugs/b722-export-of-negative-leases.md): exporting leases with negative IDs took quadratic time.
- [B730](bugs/b730-shed-history-spreads.md): shed history spread to another replica, which diverged.
- [B750](bugs/b750-behind-its-own-write.md): a client of a lagging replica could be shown a time before its own write.
- [B751](bugs/b751-paced-for-other-work.md): a process that was busy with other work had its calls paced.
- [B780](bugs/b780-guesses-outlive-their-sender.md): wrong passwords stalled logins after their sender had left.
- [B781](bugs/b781-turns-delay-batches.md): each costly write's turn put off the next batch and round of reads.
- [B800](bugs/b800-outdated-export.md): an outdated program advised emptying a sound folder.
- [B860](bugs/b860-calls-stuck-in-back-off.md): under packet loss, calls of etcd's client timed out in TCP's back-off.
- [B861](bugs/b861-places-lapse-in-the-queue.md): a starved replica could let the clients that it had sent away back in.
- [B862](bugs/b862-forwarding-flaps.md): a starved or lossy replica kept ceasing to forward.
- [B863](bugs/b863-calls-on-muted-connections.md): a call that was half sent, or half answered, waited for a starved replica to close its connections.
- [B621](bugs/b621-shed-clients-stranded.md): clients that a starved relay had sent away lost their leases when their other relay died.
- [B600](bugs/b600-serializable-goes-back.md): with forwarding, a serializable read at one endpoint could go back.
- [B450](bugs/b450-unread-events-at-a-relay.md): one connection's unread watches could take all of a relay's memory.
- [B440](bugs/b440-successors-disagree.md): `TimeToLive` overstated at a leader that had committed no tick.
- [B441](bugs/b441-late-renewal-counts-again.md): a late copy of a renewal counted again after another sender's.
- [B425](bugs/b425-successor-counts-more.md): a lease could end before `TimeToLive` said, if the next leader counted more time.
- [B415](bugs/b415-stuck-state-loop-looks-alive.md): a replica whose state loop was stuck passed `/livez`.
- [B330](bugs/b330-copy-keeps-deleted-key.md): a copy that changes donors shows a deleted key in the past.
- [B255](bugs/b255-namesake-list.md): a list from a CA with the same name let a revoked certificate in again.
- [B256](bugs/b256-import-widens-permission.md): an import turned a permission with an empty key into a real one.
- [B257](bugs/b257-fixed-token-loses-leases.md): this module's client lost its leases when a fixed token expired.
- [B258](bugs/b258-blip-ends-session.md): a one-way fault of 2 s ended a session that required a leader.
- [B259](bugs/b259-blip-ends-fixed-token.md): a one-way fault of 2 s ended the streams of etcd's Go client if its fixed token had expired.
- [B260](bugs/b260-expired-token-times-out.md): through a relay with a paused replica, a write whose token had expired timed out.
- [B261](bugs/b261-login-timeout-ends-watch.md): a login that timed out ended the watches of etcd's Go client.
- [B262](bugs/b262-no-inodes.md): a replica with no inodes left was called healthy.
- [B263](bugs/b263-backup-disk-lost.md): the loss of the backups' disk kept an empty replica out, and ended its backups.
- [B264](bugs/b264-long-lines.md): a long line of waiters was refused, and kept its holder from unlocking (partly open).
- [B265](bugs/b265-going-back-strands-relays.md): the documents did not say that going back to `db2dd87` strands running relays.
- [B266](bugs/b266-learner-readyz.md): the documents had an upgrade wait for a learner's `/readyz`, which never passes.
- [B267](bugs/b267-risk-beside-starting-member.md): `accept-risk` went on without a member that was still reading its folder.
- [B268](bugs/b268-skip-spares-watch.md): a relay spared a watch across a skip that used its revision again.
- [B269](bugs/b269-hung-follower-freezes.md): a follower whose disk was hung or full stopped applying, and its clients lost their leases.
- [B270](bugs/b270-copy-ends-watches.md): a replica that had to catch up ended the watches and waits of clients that do not resume them.
- [B271](bugs/b271-side-link-stuck.md): behind a load balancer, a relay kept sending range reads to a removed member.
- [B272](bugs/b272-allowed-names-one-way.md): a certificate with none of the allowed names became a peer, by being called.
- [B273](bugs/b273-skip-in-old-log.md): a skip in a log that `db2dd87` wrote lost every later lease.
- [B274](bugs/b274-inherited-list-admits.md): a list that left the file stopped revoking what the CA's earlier key had issued.
- [B275](bugs/b275-goodbye-fails-large-puts.md): a starved replica's goodbye failed writes of over 256 KiB.
- [B276](bugs/b276-imported-duplicates.md): after an import, narrowing a permission could leave write access.
- [B277](bugs/b277-nameless-member-in-flags.md): a member that had never started kept the next from starting.
- [B278](bugs/b278-replace-by-namesake.md): `member replace` by a namesake could not be run again.
- [B279](bugs/b279-regardless-reuses-revisions.md): a skip with `:regardless` gave out revisions again, and watchers missed those writes.
- [B280](bugs/b280-stalled-fetch.md): after a brief loss of its network, a follower's catch-up stalled for 10 s.
- [B281](bugs/b281-advertised-http.md): a client with TLS followed members to URLs without it.
- [B282](bugs/b282-stale-prev-kv.md): a delete event could carry a previous value that a large deletion had already removed.
- [B283](bugs/b283-skip-ends-relay-watches.md): a fix had a harmless skip end a relay's quiet watches as compacted, and was undone.
- [B284](bugs/b284-leaderless-copy-loop.md): after `accept-risk`, a copy of the state began again and again while there was no leader.
- [B285](bugs/b285-refused-write-runs.md): through a relay, a write that was refused for its token could be applied, or applied twice.
- [B286](bugs/b286-node-token-expiry.md): with a password, Node's client can lose its leases or hang once its token has expired.
- [B287](bugs/b287-receipt-flood.md): a client that kept changing its token could fill a relay's memory and stall it.
- [B288](bugs/b288-spared-crowd.md): a fix had thousands of clients wait at a starved replica, for one large request each.
- [B289](bugs/b289-namesake-removed.md): a fix let `member replace` remove the newcomer, and was undone.
- [B290](bugs/b290-renewal-with-other-name.md): a renewed certificate that peers would refuse was loaded without a word.
- [B291](bugs/b291-unknown-permission-type.md): an import merged a permission of an unknown type into write access.
- [B292](bugs/b292-changed-words-lose-writes.md): changing a skip's words after a repair lost acknowledged writes.
- [B293](bugs/b293-lagging-replica-lacks-word.md): a lagging replica that lacked `:advance` diverged, and went on answering.
- [B294](bugs/b294-narrow-fetch-twice.md): a follower on a narrow link fetched each large entry twice, and did not catch up.
- [B295](bugs/b295-brief-stall-fails-calls.md): since B269, a brief stall of a follower's disk fails calls that used to wait.
- [B296](bugs/b296-one-leader-stops-all.md): one replica that was not told of a skip stopped the whole cluster.
- [B297](bugs/b297-observer-misses-values.md): a fix had an observer miss a leader's values in silence, and was undone.
- [B298](bugs/b298-side-link-redial.md): a side link that cannot be dialled stalls a relay's range reads again and again.
- [B299, B302, B320 to B322](bugs/b299-old-founder.md): a founder with a disk from before the growth overwrote the majority, and `status` saw nothing wrong.
- [B301](bugs/b301-keys-only-lease.md): a keys-only range gave every key lease 0.
- [B308](bugs/b308-initial-settings.md): a member refused its own folder when its initial settings changed.
- [B304](bugs/b304-readmit-only-what-ended.md): an expired token opened a new watch after a brief cut.
- [B305](bugs/b305-tokens-die-with-history.md): a restore revived a deleted user's token.
- [B306](bugs/b306-lists-load-apart.md): a revoked certificate connected while the replica's own failed to reload.
- [B309](bugs/b309-large-reads.md): a response over a sixteenth of the budget was refused for good.
- [B310](bugs/b310-real-memory-limit.md): the default budget missed the real limit.
- [B311](bugs/b311-full-but-green.md): a full store showed 17% used.
- [B313](bugs/b313-proxy-deadlock.md): puts of 64 KB stalled behind HAProxy.
- [B315](bugs/b315-raised-limits.md): raised limits on requests stopped the program.
- [B318](bugs/b318-contradictory-evidence.md): a verdict's evidence contradicted it.
- [B312, B316, B317](bugs/b312-probes.md): probes that pass on etcd failed, the boot waited for peers, and failed dials were not logged.
- [B314](bugs/b314-real-configurations.md): ordinary spellings of a configuration stopped the program.
- [B319](bugs/b319-lock-on-nfs.md): the data folder's lock did not cross hosts.
- [B500](bugs/b500-deletion-scans-watchers.md): a large deletion visited every watcher, and each that it concerned read all of it.
- [B530](bugs/b530-unrequested-notice.md): steering gave Kubernetes a bookmark that it had not asked for.
- [B700](bugs/b700-writes-at-a-slow-replica.md): writes timed out at a replica that had become slow.
- [B437](bugs/b437-slow-donor.md): a copy never ended if a piece was slow to make.
- [B900](bugs/b900-save-hides-write-error.md): a save that lost a write said "Saved".
- [B904](bugs/b904-bump-ahead-of-clock.md): fencing tokens went back after a restore with a bump.
- [B905](bugs/b905-rounded-revision.md): a JSON watch from a rounded revision skipped events.
- [B1000](bugs/b1000-widened-permissions-stay.md): permissions that an old import had widened outlived every upgrade.
- [B928 and B929](bugs/b928-update-past-unready-pod.md): the chart's update could stop two pods, or leave clients with no address.
- [B930](bugs/b930-unit-holds-up-boot.md): a replica that could not catch up held up its machine's boot.
- [B952](bugs/b952-dead-relay-stays.md): a relay whose machine had died made `status` fail for good.
- [B916](bugs/b916-revoked-through-relay.md): a revoked certificate wrote through a relay.
- [B917](bugs/b917-jwt-expiry-zero.md): a JWT with an expiry of 0 never expired.
- [B1060](bugs/b1060-anonymous-lists.md): a list that named no key replaced that of a CA with the same name.
- [B920](bugs/b920-refused-puts-fill-disk.md): refused puts filled the disks, and then no delete was answered.
- [B921](bugs/b921-results-fill-disk.md): results kept for retries filled small disks for good.
- [B950](bugs/b950-restart-ends-list.md): a list lost its revision when the replica that served it restarted.
- [B915](bugs/b915-renewal-sets.md): one user's renewals stopped the cluster.
- [B906](bugs/b906-fresh-result-dropped.md): a new result was dropped at once, while old ones stayed.
- [B940](bugs/b940-leader-slow-to-two.md): a leader that slowed every write was kept, and called healthy.
- [B942](bugs/b942-slow-way-to-leader.md): one slow way to the leader held up a fifth of all calls.
- [B943](bugs/b943-copies-fill-narrow-link.md): a follower filled its own narrow link with copies.
- [B1040 and B1041](bugs/b1040-late-to-clients.md): clients stayed with replicas that were late only to them (open for etcd's).
- [B1042](bugs/b1042-narrow-way-in.md): a leader with a narrow way in was kept.
- [B1043, and B1044](bugs/b1043-lossy-replica-calls-itself-healthy.md), which is open: a replica that lost 20% of its packets called itself healthy, and times writes out.
- [B1045](bugs/b1045-slow-replicas-fill-donor.md): two slow replicas filled a healthy one's link by catching up. It has what is known of B945.
- [B1046](bugs/b1046-hedged-error-waits.md): a hedged write whose result was an error waited for the slow replica.
- [B1001](bugs/b1001-salvage-leaves-changes-unlisted.md): a salvage lost acknowledged writes, and did not list them.
- [B1002](bugs/b1002-salvage-takes-two-histories.md): a salvage took the folders of two histories.
- [B1003 to B1005](bugs/b1003-folders-left-by-tools.md): three faults in how the tools treat a folder.
- [B1061](bugs/b1061-voided-waiter-keeps-lock.md): a Lock whose credential ended while it waited left its key.
- [B941](bugs/b941-relapse.md): a slow replica took etcd's clients back every 20 s.
- [B944](bugs/b944-late-only-to-clients.md): a replica that was late only towards clients was never found.
- [B951](bugs/b951-grpc-proxy.md): behind a gRPC proxy, every call hung with no reason given.
- [B953](bugs/b953-merged-progress-requests.md): ten calls of RequestProgress gave one notice.
- [B954](bugs/b954-blind-tests.md): tests that never ran, were eased, or did not test what users run.
- [B1050](bugs/b1050-watch-before-own-write.md): a watch from now showed its client's earlier write.
- [B1400 to B1402](bugs/b1400-relays-floor.md): at a relay, a watch from now began too early or too late.
- [B1700](bugs/b1700-watch-misses-the-next-write.md): a watch at a relay missed the write that followed it.
- [B1701, B1702](bugs/b1220-first-cluster-is-a-stranger.md#an-independent-attempt-to-break-it): a stranger with a dead member was chosen at once, and gRPC calls did not wait for the choice.
- [B1500](bugs/b1500-short-page.md): a range with a limit came back short.
- [B1502](bugs/b1502-damaged-frames.md): damage that TCP did not see was committed everywhere.
- [B1403](bugs/b1403-notice-amid-resent-fragments.md): a progress notice overtook events on a stream that had moved amid fragments.
- [B2010](bugs/b2010-stranded-sidecar-panics.md): a sidecar that reached nobody for 26 s could panic.
- [B1404](bugs/b1404-outer-relay-not-known-again.md): behind two relays, a short outage costs a client with an expired JWT its leases.
- [B1420](bugs/b1420-copy-beside-a-cut-off-member.md): beside a cut-off member, new clients and relays wrote to a restored copy.
- [B1421](bugs/b1400-relays-floor.md#b1421-a-half-open-link-kept-the-floor): a half-open link kept a relay's floor.
- [B1405](bugs/b1405-stranger-beside-a-dead-member.md): beside a dead member, a relay or a client still began with a stranger.
- [B1406](bugs/b1046-hedged-error-waits.md): a hedged write that is denied, or over the quota, waited for the slow replica.
- [B2303, B2517](bugs/b2303-settling-on-a-stranger.md): a new client or relay wrote to a stranger's cluster, and stayed there.
- [B2420](bugs/b2420-stranger-behind-silent-endpoints.md), open: a new client can write to a stranger while its own cluster is silent.
- [B2305](bugs/b2305-sidecar-drops-result.md): a sidecar closed the only connection that had a write's result.
- [B2360, B2461](bugs/b2360-dead-endpoints-in-turn.md): a client kept dialling relays that were dead or cut off, and never the live ones.
- [B2361](bugs/b2361-lease-behind-reads.md): a worker's own reads through a sidecar cost it its lease.
- [B2362](bugs/b2362-python-never-returns.md): the Python worker never returned from an outage of every endpoint.
- [B2366](bugs/b2366-sidecar-lets-clients-go.md): a sidecar ended a new watch in an outage, and lost a client that follows the members.
- [B2367](bugs/b2367-relay-is-a-poorer-client.md): relays lacked three of the Go client's rules.
- [B2368, B2460](bugs/b2368-large-event-at-a-relay.md): a large response overran a sidecar's memory, or had Node's client repeat a write.
- [B2345, B2421](bugs/b2345-backlog-trickles.md): after a slow spell, the Go client failed its backlog while the cluster idled. Open in part.
- [B2300](bugs/b2300-one-replicas-refusal.md): a transaction was reported as refused, and was applied.
- [B1505](bugs/b1505-stale-backups.md): a cut-off replica gave `etcdctl` a backup that lacked acknowledged writes.
- [B1506](bugs/b1506-backups-fail-unseen.md): scheduled backups failed while `status` said healthy, and a URL was taken for a folder.
- [B1365](bugs/b1365-waiters-end-wrongly.md): a Lock undid an Unlock, and waits ended wrongly in three other ways.
- [B1364](bugs/b1364-long-names-share-evictions.md): deleting one line failed a waiter of another with a long name.
- [B1363](bugs/b1363-aborted-after-lease-ended.md): an evicted waiter whose lease had ended got `Aborted`.
- [B1362](bugs/b1362-claims-void-each-other.md): Lock calls with one lease voided each other's claims.
- [B1361](bugs/b1361-evictions-forgotten.md): after a relay's pause, waiters in a crowd were wrongly told that their leases had ended.
- [B1360](bugs/b1360-one-balancer-frozen-replica.md): behind one balancer, a frozen replica costs leases.
- [B1324](bugs/b1324-former-loss-hides-a-new-one.md): after two replicas have been lossy, a third's milder loss goes unseen.
- [B1323](bugs/b1323-tunnels-given-up-too-soon.md): the client gave up a tunnel, or a proxy, too soon.
- [B1322](bugs/b1322-tunnels-fill-the-strangers-share.md): a few hundred clients behind a gRPC proxy shut out every further login.
- [B1321](bugs/b1321-json-bursts-refused.md): a burst of JSON puts is refused. Open.
- [B1320](bugs/b1320-notice-below-the-floor.md): a new relay before old replicas sent a progress notice that went back.
- [B1051](bugs/b1051-read-before-own-write.md): a serializable read missed a write that the same replica had acknowledged.
- [B1052](bugs/b1052-hung-loop-keeps-clients.md): a replica whose consensus loop hung kept etcd's clients.
- [B1100](bugs/b1100-logins-queue-after-a-kill.md): killing one replica cost leases, if each worker had its own password.
- [B1101](bugs/b1101-burst-after-expiry.md): a burst of puts failed if the client's token had expired while it was idle.
- [B1102](bugs/b1102-token-after-outage.md): after an outage, a token that was in use is called invalid (open).
- [B1103](bugs/b1103-streams-end-with-their-jwt.md): this module's client let some open streams end with their JWT.
- [B1104 and B1105](bugs/b1104-logins-mislead-steering.md): steering by logins harmed two kinds of client.
- [B1180](bugs/b1180-event-before-creation.md): a relay before a mixed cluster showed an event from before its watch.
- [B1053](bugs/b1053-forwarded-renewal-twice.md): a renewal that was forwarded counted twice.
- [B1080](bugs/b1080-old-users-see-new-calls.md): a cut-off replica showed later keys and users to a deleted administrator.
- [B1081 and B1087](bugs/b1081-live-token-called-invalid.md): a replica called a token invalid while it was in use elsewhere.
- [B1082](bugs/b1082-forwarded-token-expires.md): a token in use at a forwarding replica expired.
- [B1083](bugs/b1083-quiet-stream-is-no-use.md): a quiet stream through a relay was no use of its token.
- [B1084](bugs/b1084-hedge-shares-session.md): an unnamed put failed because its identity was another user's.
- [B1085](bugs/b1085-laggard-denies-new-root.md): a forwarding replica denied a new administrator.
- [B1086](bugs/b1086-native-watch-is-no-use.md): a native watch did not keep its token alive.
- [B1160 and B1165](bugs/b1160-two-goodbyes.md), the latter open: two starved replicas failed small writes of etcd's Go client.
- [B1161](bugs/b1161-logins-at-a-slow-quorum.md): while reads took a second, no login was confirmed, and leases expired.
- [B1162](bugs/b1162-refused-login-ends-watch.md): a login that found no room ended the watches of etcd's Go client.
- [B1163](bugs/b1163-poller-stays.md): a client that keeps making one request never leaves a slow replica (open).
- [B1164](bugs/b1164-expired-jwt-sent-away.md): a slow replica sends away a client whose only credential is an expired JWT (open).
- [B1300](bugs/b1300-proxy-reconnects.md): behind nginx, a slow replica bounced every attempt of a call.
- [B1301](bugs/b1301-in-step-amid-a-roll.md): amid a rolling upgrade, renewals stayed at a cut-off replica.
- [B1302](bugs/b1302-stand-in-lost-on-redial.md): a relay's short outage cost a client with an expired JWT its leases.
- [B1166](bugs/b1166-busy-client-stays.md): by chance, a busy client stayed at a slow replica for over five seconds.
- [B1167](bugs/b1167-proxy-takes-a-place.md): a proxy was taken for a Go client that had been sent away, and its calls timed out.
- [B927](bugs/b927-copy-holds-both.md): a follower that caught up held old and new values at once.
- [B1030](bugs/b1030-relay-ignores-memory-limit.md): a relay ignored its memory limit, and was killed.
- [B1031](bugs/b1031-past-read-keeps-all-history.md): one read of the past got a start with less memory killed.
- [B1033 and B1284](bugs/b1033-renewals-use-the-last-room.md), open: with no room even for an increment, renewals and ticks use up the rest.
- [B1130](bugs/b1130-lists-kill-relays.md): a few large lists got a relay, or a forwarding replica, killed.
- [B1131](bugs/b1131-start-holds-results-thrice.md): after a plain restart, kept results got every start killed.
- [B1132 to B1135](bugs/b1132-small-disks.md), the last open: on small disks a copy lacked the old log's room, leaders changed at every base, the log blamed the wrong limit, and one death can stop the cluster.
- [B1136 and B1138](bugs/b1136-held-puts-throttle-client.md): puts that a short disk held back failed their client's other calls.
- [B1137](bugs/b1137-restart-sheds-what-overflows.md): a follower that served from its overflow file stops serving after a restart.
- [B1032](bugs/b1032-small-changes-are-not-shed.md): a history of small changes did not fit a start with less memory.
- [B1062](bugs/b1062-held-up-call.md): an abandoned Lock or Campaign undid a Proclaim or an Unlock.
- [B1063](bugs/b1063-lone-renewal-no-reprieve.md): a lease with 13 to 32 keys got no reprieve behind a frozen relay.
- [B1064](bugs/b1064-chain-of-relays.md): behind two relays, a wait did not outlive its JWT.
- [B901](bugs/b901-two-old-disks.md): two old disks elected a leader against their records.
- [B902, B903](bugs/b902-flags-ignored.md): a sole voter believed its disk against its flags.
- [B922](bugs/b922-needless-unanimous-election.md): kills amid an election voided the records.
- [B923](bugs/b923-missed-learner.md): a member that missed a learner's visit could not help a restarted majority.
- [B924](bugs/b924-record-removed.md): a record that was removed under a running member stayed lost.
- [B925, B926](bugs/b925-risk-that-came-to-nothing.md): a failed `accept-risk` spoiled the records, or stopped a working majority.
- [B1020](bugs/b1020-copy-outruns-record.md): a process that ended just after a copy of state lost the use of its record.
- [B1021, B1022, B1024](bugs/b1021-gaps-in-accept-risk.md): `client.AcceptRisk` passed over a starting member, and a write in flight ran in the new history.
- [B1023, B1110, B1111](bugs/b1023-three-former-voters.md): former voters forgot a call, and passed over flags, a logged promotion or a doubt.
- [B1112](bugs/b1112-init-missed-the-record.md): `init` did not end the wait that it was advised for.
- [B1113 to B1116, B1244 and B1247](bugs/b1113-abandoned-history-resumes.md): an old folder revived an abandoned history, and records and learners were not heeded.
- [B1117](bugs/b1117-two-runs-two-majorities.md): two runs of one member made two majorities (continued in B1121).
- [B1118 to B1120](bugs/b1118-stopped-after-a-risk.md): a healthy majority stayed stopped around an `accept-risk` (B1249 is open).
- [B1121, B1122, B1240 to B1243, B1245 and B1246](bugs/b1121-second-run-gaps.md): the run that a move left behind could still make a second majority, and a stray one could oust the rightful one (B1248 is open).
- [B945](bugs/b945-across-zones.md): across zones, p99 did not always return.
- [B955](bugs/b955-contradictions.md): the documents contradicted each other.
- [B1006](bugs/b1006-leaders-swap-on-narrow-links.md): leaders kept changing when the load overloaded every link.
- [B1150](bugs/b1150-leader-keeps-pausing.md): on noisy machines, a leader that kept pausing stayed.
- [B1151 and B1152](bugs/b1151-limit-no-longer-shared.md): a leader was kept for a limit that the other links no longer shared.
- [B1153](bugs/b1153-busy-replicas-swamped.md): busy replicas refused nearly everything for a slow one's renewals, or a brief stall.
- [B1200, B1201](bugs/b1200-second-outage.md): a second outage used up leases.
- [B1260](bugs/b1260-late-answers-end-keepalive.md): with slow commits, KeepAlive gave up leases that it had just renewed.
- [B1251](bugs/b1251-ousted-run-campaigns.md): a run that was ousted amid a change of leader campaigned, and committed entries were lost.
- [B1340 to B1344](bugs/b1340-standing-that-falls.md): a serving voter lost its record, three guards against second majorities could lapse, and a copy waited long after a partition.
- [B1345 and B1346](bugs/b1121-second-run-gaps.md#beside-the-last-release): a member that was moved amid an upgrade could make two majorities.
- [B1347 to B1349](bugs/b1347-older-programs.md): what was left of that cannot be mended beside an older program, so such programs are refused.
- [B1220](bugs/b1220-first-cluster-is-a-stranger.md): a relay or a client began with a stranger, and kept it. It now chooses none while its endpoints disagree.
- [B1221 and B1222](bugs/b1221-faults-that-all-links-share.md): probes filled links that were all narrow, and loss on all had most replicas convict themselves.
- [B1223](bugs/b1223-slow-learner.md): a slow learner was never judged.
- [B1202](bugs/b1202-unread-oversized-response.md): one unread response failed others' large reads for over a minute. Open in part.
- [B1203](bugs/b1203-waiters-stay-strangers.md): waiters with tokens from elsewhere filled a relay's share for strangers.
- [B1280 and B1281](bugs/b1280-moves-end-watches.md): a move ended a watch amid fragments, or beside a compaction.
- [B1282](bugs/b1282-copy-from-slow-followers.md): mended replicas copied from the slow ones, and not from the healthy leader.
- [B1283](bugs/b1283-damaged-overflow.md): a damaged overflow file gave wrong answers.
- [B1380](bugs/b1380-settings-after-serving.md): a test configured a server that was already serving, and failed by chance.
- [B1381](bugs/b1381-lists-sweep-markers.md): a catch-up from two donors lost the events of a deletion.
- [B1382](bugs/b1382-tests-that-needed-luck.md): tests needed luck, or an idle machine.
- [B1503](bugs/b1503-flipped-bit-in-memory.md): a bit that flipped in memory was served, and spoilt backups and copies.
- [B1740 and B1741](bugs/b1740-damaged-lease-or-user.md): a damaged lease or user still spoilt backups and checkpoints, and a damaged key hid an event.
- [B2561](bugs/b2561-damaged-lease-right-or-result.md): a flipped bit in a lease, a right or a kept result reached answers.
- [B2562](bugs/b2562-unchecked-memory.md), open: a flipped bit in an index or a number can reach an answer.
- [B1742](bugs/b1742-window-behind-a-narrow-link.md): behind its own narrow link, a replica asked for 16 MB and threw it away.
- [B1640 and B1641](bugs/b1640-leader-that-gives-nothing.md): a leader that seemed well and committed nothing was kept for ever (B1641 is open).
- [B1510](bugs/b1510-useless-donor.md): a returning replica asked one useless follower for ever.
- [B1765](bugs/b1765-trickle-hides-silence.md): one donor's trickle made every other useless donor cost seconds. It has B1766 and B1767.
- [B1501](bugs/b1501-move-reuses-revisions.md): a move from or to etcd used revisions twice.
- [B1504 and B1507](bugs/b1504-one-id-two-histories.md): a second founding passed for the first, and a second recovery lowered the term under one cluster ID.
- [B1522](bugs/b1522-expired-jwt-watches.md): an expired JWT opened watches of new keys.
- [B1523](bugs/b1523-strangers-get-members.md): callers without a credential were told the members, and which users exist.
- [B1530](bugs/b1530-proxy-offers-both.md): behind a proxy that offers both versions of HTTP, an applied put was reported as failed.
- [B1531](bugs/b1531-revisions-too-long-for-lua.md): after a recovery, Lua cannot hold the revisions. No default can mend that, so `accept-risk` has an exact bump.
- [B1532](bugs/b1532-retention-to-the-letter.md): retention by revisions kept far less than on etcd.
- [B1533](bugs/b1533-large-delete-ends-a-watch.md): one large delete ended a watch with `prev_kv`.
- [B1534](bugs/b1534-founders-that-etcd-starts.md): a lone container waited for `init`, and two or four founders exited.
- [B1910](bugs/b1910-emptied-member-founds.md): an emptied member passed for a lone container, and founded a second cluster.
- [B1911 to B1913](bugs/b1911-quotas-read-independently.md): the reserve had no bound, a rate stranded a key in a line, and a replica's own reads were throttled.
- [B2363](bugs/b2363-full-store-stops-locks.md): in a full store, a dead server's waiter blocked a lock, and heartbeats used up the reserve.
- [B2364](bugs/b2364-rate-judges-steps.md): a user's rate was applied to the steps inside a call.
- [B2365](bugs/b2365-rate-delays-others.md): one user's rate delayed others' writes, and a pause refused a user within its rate.
- [B2369](bugs/b2369-large-page-refused.md): a page of large values, which etcd serves, was refused.
- [B2370](bugs/b2370-quota-refuses-shrinking.md): a quota refused transactions that shrank its prefix, and a restart of all forgot a list's revision.
- [B2453](bugs/b2453-restart-forgets-compactor.md): a restarted replica forgot that a client compacts.
- [B2454](bugs/b2454-dead-relay-holds-line.md): a dead relay held up a lock once for each of its users.
- [B1914 to B1916](bugs/b1914-end-of-a-backlog-fails.md): the end of a backlog fails after a surge on full links, which is open; those on full disks or processors lingered.
- [B1535](bugs/b1535-websockets.md): JSON streams over a WebSocket got 501.
- [B1880 and B1881](bugs/b1880-first-steps.md): port 0 was never told, and the archive's links were dead.
- [B2200 to B2202](bugs/b2200-slips-on-the-command-line.md): an empty argument cleared the leader's zone, a mistyped subcommand succeeded, and errors hid their point.
- [B1537](bugs/b1537-helm-wait.md): `helm --wait` waited for nothing.
- [B1521](bugs/b1521-tokens-from-backups.md): any backup was enough to make root's token for the live cluster.
- [B1602](bugs/b1602-laggards-ask-each-other.md): replicas that lacked the same entries asked only each other.
- [B1601](bugs/b1601-restart-forgets-authentication.md): a replica that restarted alone forgot that authentication had just been turned on.
- [B1600](bugs/b1600-secret-in-the-logs-end.md): a replica without a quorum ignored the tokens' secret at the end of its log, and then took one that was refused (B1603).
- [B1604](bugs/b1730-restored-process-runs-on.md#an-independent-reading): a restored process could still be admitted by its own rejoin entry.
- [B1520](bugs/b1520-open-peer-port.md): with authentication on, whoever reached a plain peer port could read and change everything.
- [B1650](bugs/b1650-tickets-in-backups.md): a backup held the secrets by which locks' keys are deleted without a credential.
- [B1710](bugs/b1523-strangers-get-members.md#an-independent-attempt-to-break-it): a relay's last minute named the members to anyone.
- [B1711](bugs/b1711-standby-panics.md): every call panicked at a replica that was waiting to be called.
- [B1712](bugs/b1520-open-peer-port.md#an-independent-attempt-to-break-it): the refusal of an open peer port outlasted `auth disable`.
- [B1713](bugs/b1521-tokens-from-backups.md#an-independent-attempt-to-break-it): the changelog promised that Python's `etcd3` outlives the finalize, which it does not.
- [B1630](bugs/b1630-calls-after-a-reboot.md): a sole voter's old disk stopped listening before its members called.
- [B1631](bugs/b1631-restored-with-its-memory.md): a machine that was restored with its memory voted, against what its peers had heard.
- [B1720](bugs/b1720-unrecorded-withdrawals.md): a withdrawal that had no record passed for the end of a session.
- [B1721](bugs/b1721-no-backup-ever.md): restarts could hide for ever that a replica had no backup.
- [B1730](bugs/b1730-restored-process-runs-on.md): a process that was restored with its memory acknowledged writes that never ran.
- [B1731](bugs/b1631-restored-with-its-memory.md#an-independent-attempt-to-break-it): a superseded stray made peers drop the true process's late messages.
- [B1750](bugs/b1750-misleading-stages.md): without a quorum, the calls of etcd's Go client were explained as an overload.
- [B1751](bugs/b1750-misleading-stages.md#b1751-a-pause-that-left-no-trace): the last minute did not show a pause during which no call was read.
- [B1752](bugs/b1750-misleading-stages.md#open-b1752): at a paused replica, a later request hides how long an earlier one has waited. Open.
- [B1760](bugs/b1760-replaced-acknowledgement.md): the simulator took a lawful replacement of an entry for a forgotten acknowledgement.
- [B1536](bugs/b1536-large-pages.md): with pages of 64 KiB, each commit wrote 64 KiB.
- [B1541](bugs/b1541-damage-found-too-late.md): a damaged checkpoint was found only by the restart that needed it.
- [B1800](bugs/b1800-small-disks-under-load.md): on small disks, bases failed commands.
- [B1830](bugs/b1830-flood-changes-the-leader.md): a flood of puts changed the leader.
- [B1820](bugs/b1820-window-runs-away.md): full disks opened the frontends' windows without end.
- [B1821](bugs/b1821-full-disks-draw-verdicts.md): equally full disks drew verdicts, and a change of leader.
- [B1890](bugs/b1890-late-word-from-a-standby.md): a standby's late report let former voters elect a leader, and lose a write.
- [B1891](bugs/b1891-late-word-from-a-learner.md): a learner's late report let an old disk go on against the evidence.
- [B1940](bugs/b1940-newcomer-unaware-of-its-vote.md): a write rested on a newcomer that did not know of its vote, and old disks lost it.
- [B1950](bugs/b1950-old-disk-taken-for-a-second-cluster.md): after many swaps, a very old disk could stop the intact members.
- [B1960](bugs/b1960-replaced-log-taken-for-an-old-disk.md): a log whose end had just been replaced was taken for an old copy.
- [B1961](bugs/b1961-deposed-leader-awaited.md): followers waited a second for a leader that had said it was deposed.
- [B2040](bugs/b2040-password-in-the-audit-log.md): a login that was given in place of a name put its password in the audit log.
- [B2041](bugs/b2041-flood-still-costs-leases.md), open: a sudden flood of starved replicas still costs leases, on real or slower cores.
- [B2070 to B2076](bugs/b2070-the-archive-and-wrong-clocks.md): one wrong clock could take the past from the archive, and six lesser faults.
- [B2077](bugs/b2077-stopping-relay-fails-a-sidecars-call.md): a relay that stopped with a call in doubt failed that call at its sidecar.
- [B2120](bugs/b2120-a-listing-of-the-archive-was-overtaken.md): a listing that an archiver overtook showed a sound archive as damaged.
- [B2121](bugs/b2121-one-refusal-led-to-the-next.md): one replica's refusal led to the next one's, and cost a third of the goodput.
- [B2100](bugs/b2100-rest-ended-early.md): a poller's rest could end at once.
- [B2101](bugs/b2101-rebuilt-disk-taken-for-old.md): a disk that was rebuilt elsewhere could be taken for an old one.
- [B2102](bugs/b2102-overtaken-message-taken-for-a-conflict.md): a very late message was taken for another history.
- [B2103](bugs/b2103-ground-cleared-at-start.md): a replica could touch gigabytes as it started.
- [B2342](bugs/b2342-runaway-copy.md): puts that keep their value kept a copy from ever ending.
- [B2343](bugs/b2343-slow-catch-up.md): a follower that was paused fell further behind.
- [B2344](bugs/b2344-log-refused.md): donors refused log that they had.
- [B2346](bugs/b2346-raw-call-under-the-routing-lock.md): a hold of the kernel's routing lock froze a replica.
- [B2410](bugs/b2410-stream-that-raft-ignores.md): after a pause, a replica could fetch all that it lacked in vain.
- [B2411](bugs/b2411-copy-passes-the-stated-rate.md): a copy was written faster than the disk's stated rate.
- [B2413](bugs/b2413-laggard-amid-bulk-writes.md): a laggard does not catch up while writes take half of every link. It is open.
- [B2140](bugs/b2140-forgotten-stream.md): a copy stalled for good once its donor had forgotten the stream.
- [B2105](bugs/b2105-timeout-in-a-sockets-words.md): an inspection's timeout could be reported in the socket's words.
- [B1870](bugs/b1870-stopped-relay-keeps-a-join.md): a relay that stopped never answered a lock's join.
- [B1900](bugs/b1900-results-left-in-their-queue.md): the consensus loop could sleep while results waited for it.
- [B2000](bugs/b2000-late-feed-bars-a-swap.md): a standby whose feed was a little late could never take a vote.
- [B2170](bugs/b2170-delay-lines-in-the-generator.md): the lab's delay lines waited behind its clients, and so held up the packets between replicas.
- [B2171](bugs/b2171-swap-told-to-all-at-once.md): each step of a swap sent the members to every client at once.
- [B2172](bugs/b2172-overload-hides-a-held-swap.md): `status` did not say that an overload held a swap back.
- [B2173](bugs/b2173-brief-overloads-put-swaps-off.md): brief overloads could put a swap off for good.
- [B1920 to B1922](bugs/b1920-link-measured-falsely.md): slow readers and lost packets falsified the measure of a link.
- [B1540](bugs/b1540-far-and-lossy.md): far apart, a loss of 0.1% failed many calls, since peers were forced to use CUBIC.
- [B2301](bugs/b2301-emptied-minority-founds.md): an emptied minority founded a second cluster.
- [B2302](bugs/b2302-old-founder-answers.md): one old disk of three answered from the past.
- [B2350](bugs/b2350-risk-spent-too-soon.md): `accept-risk` reported a leader, and the cluster stayed stopped.
- [B2351](bugs/b2351-flags-name-standbys.md): five intact voters waited for two standbys that their flags named.
- [B2352](bugs/b2352-replace-amid-swap.md): `member replace` removed a standby that had just become a voter.
- [B2353](bugs/b2353-long-absent-member-refused.md): a member that had missed 17 swaps was refused.
- [B2430](bugs/b2430-former-voters-without-votes.md), open: former voters that have been removed can go on as a second cluster.
- [B2560](bugs/b2560-swaps-left-former-voters-a-minority.md): swaps left former voters as a minority that could go on alone.
- [B2431](bugs/b2431-growth-past-an-absent-voter.md): three voters became five while one of them was away.
- [B2432](bugs/b2432-restart-forgets-a-peers-progress.md): a restart forgot how far a peer had got.
- [B2433](bugs/b2433-end-replaced-by-earlier-entries.md): a sound disk was taken for an old one, if its end had been replaced by earlier entries.
- [B2434](bugs/b2434-a-new-field-hid-changes.md): a new field of the log's entries hid changes of members.
- [B2510 to B2512, and B2514](bugs/b2510-gaps-in-the-rule-on-growth.md): gaps in the rule on growth.
- [B2482](bugs/b2482-swap-ends-unknown.md): a power cut just as a swap ended still counted the former voter's disk.
- [B2540](bugs/b2540-bypass-renews-twice.md): a renewal that took the client's bypass counted twice.
- [B2541](bugs/b2541-parts-never-acknowledged.md): a long message that was never acknowledged stopped its follower's writes.
- [B2542](bugs/b2542-a-mutex-across-a-write.md): a mutex that was held across a write to a peer stopped virtual time.
- [B2310](bugs/b2310-a-time-gave-an-older-state.md): `--at` gave a state from long before, or two states.
- [B2311](bugs/b2311-a-piped-save-hid-a-failed-write.md): `snapshot save -` exited with 0 after a failed write.
- [B2312](bugs/b2312-a-damaged-upload-was-kept.md): a damaged upload was stored.
- [B2313](bugs/b2313-archiving-stopped-unseen.md): archiving stopped for good, and `status` succeeded.
- [B2314](bugs/b2314-status-believed-the-archiver.md): `status` called an archive restorable that was not.
- [B2315](bugs/b2315-a-cluster-that-went-back-was-archived.md): a cluster whose disks went back was added to its old history.
- [B2316](bugs/b2316-put-back-went-astray-or-stopped.md): `--put-back` wrote to a stranger, and stopped at one value.
- [B2317](bugs/b2317-a-salvage-hid-a-refused-put.md): a salvage brought back a refused put, and did not list it.
- [B2318](bugs/b2318-whole-transfers-were-timed.md): a slow link or a lost request stopped the archive.
- [B2319](bugs/b2319-the-archive-stopped-as-it-aged.md): four more ways in which the archive stopped.
- [B2320](bugs/b2320-verify-took-gigabytes.md): `verify` took gigabytes, and a broken download was called tampering.
- [B2330](bugs/b2330-plain-objects-passed-for-encrypted.md): objects in the clear passed for an encrypted archive.
- [B2335](bugs/b2335-old-password-logs-in.md) and [B2480](bugs/b2480-roots-old-password.md): an old password logged in at a cut-off replica.
- [B2384](bugs/b2384-a-damaged-folder-was-called-empty.md): a folder that lacked its base checkpoint was called empty.

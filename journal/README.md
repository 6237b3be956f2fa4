# Journal

The decisions behind Steadyhand: the problem, the options, what was measured, and what went wrong. An entry's figures are of the
commit that it names, and [docs/](../docs/architecture.md) describes the code as it is now. *The referee* is an independent load generator
and checker, which is not part of this repository. [The lab](../docs/lab.md) does the same job here.

## Consensus

- [one-loop](one-loop.md): one goroutine owns the protocol, the store and the watches, and long work is sliced.
- [rejoin](rejoin.md): a restarted replica is unconfirmed until it has caught up, and an election needs a confirmed majority or every member.
- [membership](membership.md): a replica follows the newest committed roster that it knows of, even one ahead of its log.
- [absent-voters](absent-voters.md): a removal that would cost the quorum waits 2 s for paused voters before it is refused.
- [bad-links](bad-links.md): two replicas that cannot reach each other send their messages by way of a third.
- [catch-up](catch-up.md): send the log while it is in memory, then the changed keys, and everything only as a last resort.

## Slowness and load

- [who-leads](who-leads.md): replace a leader for silence, or on evidence that load cannot produce, within one budget.
- [links](links.md): judge a link by its least round trip and by what it delivers when full, and keep backlogs off the leader's.
- [random-workloads](random-workloads.md): ten random workloads on real replicas; replace a lossy leader at once, and pass over a follower with a small quota.
- [noisy-machines](noisy-machines.md): give a distant leader more time, in proportion to the round trip; runs on separate machines, and creeping load.
- [detector](detector.md): accuse by time spent late against a quorum's own delays, and not by a fixed timeout; since replaced by [who-leads](who-leads.md).
- [retransmission](retransmission.md): count lost packets as evidence, since hiding the loss only blinds the detector.
- [hedging](hedging.md): keep both hedges and pushed verdicts, and let one hedge scout for the rest; since replaced by [routing](routing.md).
- [stock-clients](stock-clients.md): an HTTP/2 server of our own bounces the calls of etcd's clients, and sends them away.
- [admission](admission.md): one window, steered by the round trip; refusals only for a growing queue; expiry waits for late renewals.
- [congestion](congestion.md): a long queue in a replica lowers goodput, so marked answers keep an overload in the clients.
- [background](background.md): one budget for copies and huge reads; a checkpoint adds 0.3 ms to the median.
- [overload](overload.md): the first rules for overload, since replaced.
- [starved-machines](starved-machines.md): where every answer is late, the door waits for a long queue before it refuses modest clients (since replaced).
- [huge reads](huge-reads.md): the memory for a large response is prepared off the loop, and a relay gives such reads their own link.
- [memory-ceiling](memory-ceiling.md): the store moves records out of sparse pages, the runtime has a memory limit, and watch delivery is sliced by party.
- [healthy-tail](healthy-tail.md): no tuning moved the healthy p99, but fresh memory did, so buffers are reused and the heap is touched ahead.

## Clients

- [native-client](native-client.md): frames on TCP or TLS, and not a gRPC stream, with a budget for retries.
- [client-backlog](client-backlog.md): shallow stacks, one timer and gathered commands make a client cheaper when it falls behind.
- [client-connections](client-connections.md): one poller and one flusher serve every connection, and the program paces its own collections.
- [relays](relays.md): stateless relays hold a large fleet's connections, and not replicas without a vote.
- [sessions](sessions.md): results are kept in bounded state, and what is forgotten is refused, never run again.
- [session-shares](session-shares.md): whoever exhausts sessions or kept results loses only their own; a command that kills replicas is named and skipped.

## State and disks

- [store-layout](store-layout.md): keys and values live in pages off the Go heap, and not in Pebble.
- [lease-clock](lease-clock.md): leases expire by capped ticks in the log.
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
- [backups](backups.md): a backup is an export, and a restore founds a cluster with a new token.

## etcd's API, and operators

- [etcd-compatibility](etcd-compatibility.md): compare with a real etcd, and run Kubernetes' storage tests.
- [canonical-answers](canonical-answers.md): one header and not two, and no answer from a disk that has not caught up.
- [etcd-common-suite](etcd-common-suite.md): etcd's own tests run against a record of what etcd does, and each difference has a reason.
- [robustness](robustness.md): etcd's robustness validators all run, on the committed requests exported from our own log.
- [etcd-doors](etcd-doors.md): the gateway and locks call the gRPC handlers in the process, and each of etcd's flags is explained or refused.
- [security](security.md): credentials travel with each command, tokens are sealed and not logged, and TLS runs on the poller.
- [console](console.md): replicas exchange their figures outside the loop, so any one can describe the slow one.

## Evidence

- [scripted-tests](scripted-tests.md): each guard around Raft has a script that fails without it, and writing them found a lost write.
- [http2-limits](http2-limits.md): the HTTP/2 server passes all of h2spec, and charges what a call holds to its caller.
- [simulator](simulator.md): the real replica, store and log run under seeded faults in simulated time.
- [simulated-load](simulated-load.md): with processors and links of limited capacity, the simulator shows a fault at peak and a noisy machine.
- [lab](lab.md): answers are checked against the store's revisions, with porcupine as a second opinion.
- [lab-clocks](lab-clocks.md): the offsets between machines' clocks are measured from the record, which replaces a fixed allowance.
- [baseline](baseline.md): the runs against which later versions are measured.
- [two-minute-stall](two-minute-stall.md): the rare late seconds of those runs were the machine's, found by sorting them by the time of day.
- [fault-runs](fault-runs.md): long runs of random faults, and power loss on five machines.
- [machines](machines.md): the first runs on separate machines, and the two defects that only they showed.
- [fan-out](fan-out.md): doors spread their batches when the leader's link is narrow; why catch-up was slow on shared machines.
- [audit](audit.md): each promise, its check and the result, with the checks made before reading the code.
- [right-answers](right-answers.md): the wrong answers that five audits missed, sorted by the kind of mistake.
- [new-user](new-user.md): the README and every example, followed from a fresh clone on two cores, and what that found.
- [command-cost](command-cost.md): every command is priced before it runs; costly ones are deferred and paced.
- [range-deletion](range-deletion.md): a range of any size is deleted at once, and its markers are written afterwards.
- [test-changes](test-changes.md): every changed test, and its separate review.
- [shares](shares.md): dividing limits among users, addresses and strangers, and bounding the clients' part of a step.
- [hostile-clients](hostile-clients.md): an overview of the defences against one bad client, measured under attack and without one.
- [late-seconds](late-seconds.md): a collection on the leader set off a storm of hedges and dials; replicas now decline hedges that cannot help.
- [busy-host](busy-host.md): the floor that random pauses set, and the backlog that keeps us above it; declined hedges are refunded after a stall.
- [routing](routing.md): clients spread their calls and move by the races that replicas lose; verdicts are only hints.
- [sweep](sweep.md): the 126 faults on the new design; a hung disk fills its window, a pair meets a delay four times, and every store grows at once.
- [late-checkpoints](late-checkpoints.md): a copy waits for a checkpoint that is due, and a checkpoint does not rest for stolen time.

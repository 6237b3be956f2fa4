# One loop owns the protocol, the store and the watches

**Problem.** Where does the state machine run? On its own goroutine it cannot delay consensus, but needs locks for reads,
watches and checkpoints, and is then outside what a deterministic simulator can replay.

**Choice**, by reasoning; only this one was built. `replica.Replica` holds raft, the store, the watch hub and the front door,
with no lock and no I/O. Long work (a large range, a lagging watcher, an export, trimming) is cut into slices of well under a
millisecond. So the simulator runs all that decides an answer, and a probe that passes through the loop measures what a client would feel.

**Cost.** The loop is one core. The first profile had it 76% busy at 60,000 writes a second; after the work in
[sessions.md](sessions.md) it carried 120,000 at a p99 of 6 to 9 ms, and 135,000 when the load generator ran out of CPU. A single
write that touches very many keys (a huge range deleted, a lease with a million keys) is not sliced, and stops every replica for its length.

**Other choices that shape the loop**

- *Resending without acknowledgements.* A door learns that a batch was lost when a later one of its own is applied, and sends an empty
  batch when it has nothing else to reveal that. A timer would resend everything just when the cluster is slowest. Answers are matched by
  identity, not by batch, so a hedged command is answered by whichever copy is applied first.
- *Reads are batched twice*, at the door and again at the leader. Raft's own forwarding would cost a round of heartbeats for each door's batch.
- *A vote on replacing the leader comes before the fence.* If followers fenced on their own verdicts, a minority that disagreed would only cut itself off.
- *Admission* (`replica/admission.go`) refuses only when answers flow but a queue stands, since refusing in a burst or a stall turns late
  answers into errors. It has unit tests and runs in the simulator, but no real run has yet saturated the replicas before the load generator.
  Its first version allowed for only 10 ms of network, took three 40 ms links for a standing queue, and refused writes; the simulator caught that.

The loop was later cut in two: see [state-loop](state-loop.md).

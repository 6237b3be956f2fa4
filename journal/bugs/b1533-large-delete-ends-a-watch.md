# B1533: one large delete ended a watch with `prev_kv`

**How it showed.** With a budget of 1 GiB, a delete of 30 MB ended such a watch as compacted. etcd sends all 300 events.

**Cause.** Without fragments a revision must go in one response, and that had to fit a lane's memory, 3/128 of the budget.

**Fix.** A larger response borrows what the heap is not using, one at a time, as a large read does, and up to the same size. So a range that can be read in one response can be watched as it is deleted.
Its stream waits apart from its lane's queue. A stream that leaves the loan unread for 10 s, while another wants it, is ended and resumes.

| Option, weighed on paper | Why not |
|---|---|
| Send several responses for the revision | A client that loses its stream between them resumes at the next revision, and misses events. |
| Leave out the previous values | The watcher asked for them, and could not tell this from a compaction. |
| Refuse the delete | Whether a write is accepted would depend on who watches at which replica. |
| Raise the events' share | Every budget would pay for a rare response. |
| Encode the response as the socket takes it | It alone has no limit. But both protocols, JSON and the relay all take a response whole. |

**Measured,** once, with that budget. A delete of 230 MB reached four watchers with their previous values: native and gRPC, directly and through a relay. The replica's peak was 578 MiB.

**What remains.** A revision beyond the largest response, 247 MiB with a budget of 1 GiB, still ends a watch without fragments, with a reason that says so. A watch that begins after a large delete gets no previous values if the history has been trimmed to that revision.

**Tests.** `watch.TestOversizedResponsesAreSentOneAtATime` and `watch.TestAnOversizedResponseWaitsForTheHeap`.

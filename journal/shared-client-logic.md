# Writing a client's logic once

**Problem.** A relay is a client of the replicas, and so are the simulator's callers. Each had its own code for resuming a watch, and the first two for numbering, repeating and following a call.
So a bug such as [B97](bugs/b97-hedge-narrow-link.md) was fixed twice, and the simulator's seeds ran none of that code.

**Options.** One state machine for a whole call was not built. The client waits out faults for its caller, with a retry budget, logins and a window, while a relay must pass a refusal on and reserve room for results.
One machine would have been a switch between the two. Instead each rule on which a right answer depends became a small pure type.

| Type | Rule | Run by |
|---|---|---|
| `watching.Cursor` | what each response means for a watch, and where and how it is asked for again | client, relay, simulator |
| `watching.EndingOf`, `Shunned`, `Credit` | which ends of a stream are final, which replicas to avoid, and flow control | client, relay |
| `routing.Fate` | whether a command may have run, which error stands, and when it may be born again | client, relay |
| `routing.Sequence` | numbering writes, and the lowest that is unanswered | client, relay |
| `routing.Upload` | whether a large request is still moving | client, relay |

The copies had drifted. A relay did not count `ErrResultDropped` as showing that a write may have run, though another condition happened to keep it from being born again. The simulator's watchers were never marked as resumed.

**Not yet shared,** best first.
1. The simulator's callers should drive `Fate` and `Sequence`, so that its seeds check them. A replica's frontend has a third rule for being born again, which rests on what it sees in the log.
2. The client could take offers, as the relay does. That would replace the part of `reviewArrival` that closes a connection to stop a second copy.
3. Both turn an answer into a `routing.Outcome`, and fill in a request's fields for a hedge. `routing.Call` could do both, if it held the `Fate`.

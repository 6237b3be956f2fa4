# A cluster inside a user's test

**Problem.** etcd can be embedded in a test. With Steadyhand a user had to find the program, choose ports and wait for a leader, and had no way to slow a replica without root.

| Option | Why not |
|---|---|
| Replicas as goroutines | One cannot be frozen, starved or killed, which is the point. |
| `steadyhand` from `PATH` | It must be installed, and may differ from the version in `go.mod`. |
| `go build` in the test, as `localtest` does | Even with a warm cache it links for seconds, and the user's `go.sum` must cover the whole program. |
| **Run the test's own program again** | Kept. |

`steadyhandtest` has an `init` that becomes a replica when the first argument says so. The price is that the server is linked into the user's test, and that other packages' `init` functions may run in each replica.
The flags of `serve` live in package `main`, so the replica builds its own configuration and takes none of them. The faults are the demo's, moved to `local/faults`, with a freeze added.

From a module outside the repository, at low priority on 32 cores with a load average of about 75, until every replica had served a linearizable read:

| Replicas | Five starts | One with the race detector |
|--:|---|--:|
| 1 | 318 to 360 ms | 486 ms |
| 3 | 365 to 696 ms | 711 ms |
| 5 | 452 to 853 ms | 1,155 ms |

`go test -bench Start ./steadyhandtest` starts and closes three. It gave 262 ms in a quieter moment. No test asserts the second, since a busy machine would miss it.

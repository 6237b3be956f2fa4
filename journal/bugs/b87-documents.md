# B87: the documents contradicted each other

**Found by** an independent listing of what the documents promise.

**How it showed.** They disagreed in eleven places, [the guarantees](../../docs/guarantees.md) lacked two of the nine promises, and the README mixed open bugs, limits of the design and the figures of single runs.

**Cause.** Each change had corrected the page nearest to it.

**Fix.** The guarantees have all nine promises. The README has its known issues apart from its limits, and its figures are in [measured.md](../measured.md). The eleven were settled so:

| Subject | Now |
|---|---|
| Load and verdicts | The promise stands. A healthy leader that is replaced is a bug, [B85](b85-healthy-leader-replaced.md). |
| Stale reads | No read of keys, leases or users is stale unless it asks. Calls that describe one replica are listed apart. |
| A reused identity | A request ID and the Go client's identity differ, and the page on the first says so. |
| `client.New` | No code changes. The three behaviours that differ are listed together. |
| Deletes and reads "of any size" | Each place names the exceptions. |
| A transaction's limit | 128 for each list, and 2,048 in all. |
| Abandoned leases | The lab's check is stricter than the promise, and says so. |
| Founding | It takes 1, 3, 5 or 7. A cluster can have two voters later. |
| Relays | One or two connections to each replica. A watch from "now" is as on etcd with several endpoints. |
| A stream and its token | It outlives it, but for renewals through a relay. |
| A wiped majority | `accept-risk` goes on with what the disks hold. If that is nothing, restore a backup. |

**Cost.** None.

**Test.** `TestTheDocumentsNameRealTests` now covers the README, and `TestTheKnownIssuesAreThoseWhoseTestsAreExpectedToFail` holds its table to the tests. The wording has no test.

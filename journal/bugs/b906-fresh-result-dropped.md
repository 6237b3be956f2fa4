# B906: a new result was dropped at once, while old ones stayed

**Found by** an independent test of the clients.

**How it showed.** Without users, 1,500 short-lived clients each left a result of 50 KB. A worker then took a job of 60 KB by a delete with `prev_kv`, and its immediate retry got `ErrResultDropped`. The job was gone.

**Cause.** Each session was a party, and the heaviest party lost its oldest result. When each has one, that is the largest, however new.

**Fix.** From cluster version 3, `session/kept.go` drops the oldest result among all parties that are over their share. One that has half the room still pays first.
A session is sure of only half a share, so departed ones cannot hold all the room against a busy client or a relay. The newest 2 MiB are kept beyond the limit, for when users within their shares fill it.

| Not built | Why |
|---|---|
| Oldest first, whoever holds it | A flood at 100 MB a second would take everyone's results within a second. |
| A least age in logged time | The clients of this case are only seconds old, and memory must be bounded at any rate. |
| Acknowledging at `Close` | It costs a write, and helps neither with clients that crash nor with named requests. |

**Cost.** Up to 2 MiB more of state. Without users, a session with over half a share can now lose its oldest result to a flood from several sessions.

**Test.** `store.TestAPromptRetryGetsItsResultWhateverOthersHaveLeftBehind`, whose last case runs the old rule and gets the error, and `TestAFloodByManySessionsSparesASmallResult`.
On real processes all 15 retries now get their results, where none did.

**An independent attempt to break it** found that on full disks of 100 MiB, where B921's fix lowers the limit, a new result of 1 MB was still dropped as it was made.

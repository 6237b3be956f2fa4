# B187: imported history was far over the memory budget, and was trimmed very slowly

**Found by** an independent test of the operator's tools.

**How it showed.** An etcd that had never been compacted held 400 KB of keys and 600 MB of history. Imported, and served with a budget of 512 MiB, it had 600 MiB resident after 30 s.

**Cause.** The import kept every change. Afterwards an entry trims in proportion to what it writes, and 256 changes more, and an idle cluster logs two ticks a second.

**Fix.** The import trims as it loads, to a `--history-bytes` of its own. The default is 256 MiB, the most that a replica keeps by default; it cannot follow the machine,
since every member must make the same state. While the history is over its limit by an eighth, the leader logs a tick every 10 ms. That also serves a restore and a lowered limit.

**Cost.** An import without the flag keeps no more than 256 MiB of history. A replica with a lower limit holds the difference until it has been trimmed,
at up to 25,000 changes a second, and with its keys near their limit can pass its budget meanwhile. Giving the import the replica's figure avoids that.

**Test.** `etcdimport.TestHistoryBeyondTheLimitIsTrimmedAsItIsLoaded` and `sim.TestAnIdleClusterSoonTrimsAHistoryThatIsFarOverItsLimit`.

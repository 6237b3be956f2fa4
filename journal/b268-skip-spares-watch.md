# B268: a relay spared a watch across a skip that used its revision again

**Found by** an independent test of the narrowing of [B67](b67-blip-ends-watches.md) at relays, which caused it.

**How it showed.** Twelve watches of etcd's Go client had seen revision 9 when their relay was cut off. The replicas skipped that put with `:regardless`, another put took revision 9, and the cluster compacted.
All twelve went on without an error, and never saw that put. On `a21ef85` they ended as compacted.

**Cause.** The relay forgot the places of the watches that it had sent away only when the history changed, and a skip does not change it.

**Fix.** A replica's notice counts the commands that were skipped. When the count rises, a relay ends its watch streams, as the replicas' restart has ended their own, and forgets the places. All twelve now end as compacted, in 3 runs of 3.
A skip still begins no new history: older programs would disagree about its name, and a pending write would lose its answer.

**What remains.** A watch that resumes before any compaction still misses the write, as it did on `a21ef85`, and as after a restore without a bump: its request is that of any other watch. By reading, so does one of this module's client, whatever is compacted.
The replicas have since come to refuse a skip that uses revisions again, even with `:regardless`: see [B279](b279-regardless-reuses-revisions.md).

**Cost.** One more field in a notice, which older programs ignore. A relay whose replicas do not send it behaves as before. Any skip, even a harmless one, ends a relay's watch streams once with `Unavailable`, and so does the first notice with the field from a cluster that has skipped before.

**Test.** `relay.TestAWatchThatACutOffRelaySentAwayOutlastsACompaction` ("a command was skipped") fails without the fix.

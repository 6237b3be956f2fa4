# B870: a salvage ran a write that had been refused, and did not list it

**Found by** reading the salvage's rule that a command which depends on no tainted key goes as it first did, in [the last check](../promises-checked.md).

**How it showed.** A put filled the quota, or had the history trimmed. The next entry's write, to another key, was refused for that. A salvage without the put ran the write.
That made one revision too many, so the salvage concluded that the put had taken none. The revisions then agreed with the leader's, and the list was empty.
It takes a command that the replicas first survived, and a write that was logged before the leader next noted its revision. It was shown on logs made by a test, and not on real processes.

**Options.**

- List every write that is close to a command which is found to have taken no revision. Not built: that is the usual case for a command that killed the replicas at once.
- List every later write that reads the past. Not built: beyond the next logged revision such a write already shows.
- Take any write with under 256 MiB of the quota left for one that is near it. Built first. With a small quota it would list innocent writes.
- **Chosen:** between a command that may differ and the next logged revision, a write is in doubt if another key's write could have had it refused. That is one which reads a past revision, names a lease, or might not have fitted the quota beside the missing commands.

**Test.** `salvage.TestAWriteThatOnlyTheOmittedCommandMadeFailIsListed` fails in both of its cases without the fix. A full lease has no case.

**A wrong guess.** `steadyhand.TestASalvageKeepsLaterWritesOrListsThem` failed once, and the first fix was blamed. But it failed 3 times in 120 before any fix, on an overloaded machine.
A follower can answer before the leader has applied, and the next key's writes are then listed as close to the poisoned ones, as documented. The test now reads from both replicas between the two keys. Its assertions are the same.

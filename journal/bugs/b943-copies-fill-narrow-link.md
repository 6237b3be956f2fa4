# B943: a follower filled its own narrow link with copies

**Found by** an independent test of slow faults.

**How it showed.** A follower could send 10 Mbit/s, and its clients wrote 4. A quarter of their calls failed. etcd failed none.

**Cause.** A follower [sends each batch to the other followers](../fan-out.md) too, to spare the leader's link. It asked whether the recipient was slow, but never whether its own link was.

**Fix.** Once its link has been full under a verdict it sends no copies for 30 s, unless it has no verdict and the leader's link has a queue too. Where all links are narrow, the load so stays spread.
On real replicas no call then failed, and p99 was 210 ms.

**Tried.** Any verdict on its network also stopped the copies, at first. But a narrow way *in* draws one too, as does having led. Where every connection was narrow, that left more to the leader:
one simulated run had seven changes of leader, and has one without it.

Nor was a verdict needed at first. But after a bulk load had filled links of 1 Gbit/s, a sound follower stopped its copies, and one replica sent 43 MB/s in place of 27.
That probably explains [two healthy p99s of 77 and 241 ms](b945-across-zones.md). No test in the project shows it.

**Cost.** The leader sends that follower's batches three more times. A link that stays narrow fills again every 30 s, for as long as it takes to see that. Only Linux shows a full link.

**Test.** `scenario.TestAFollowerDoesNotFillItsNarrowLinkWithCopies`, in which 1,670 commands fail without the fix.

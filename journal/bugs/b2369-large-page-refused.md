# B2369: a page of large values, which etcd serves, was refused

**Who found it.** It was foreseen in [B1500](b1500-short-page.md), and an independent test then showed it.

**How it showed.** A replica of 1 GiB accepted 10,000 values of 27 KB, and refused a page of them with `ResourceExhausted`. Kubernetes lists in pages of 10,000 and never lowers its limit, so it could not have listed that kind.

**Cause.** A response was built whole, in one buffer, and that may have at most about a quarter of the budget.

**Fix.** Encoded responses can be joined end to end. So when a gRPC range in key order is refused for its size, by the replica or by a relay, the server reads it in RangeStream's chunks at one revision, and sends those as the pieces of one message.
A message begins with its length, so the range is read twice: to measure it, and to send it. The call holds a few chunks at a time, under the limits of any other response.

| Option | Why not |
|---|---|
| A flag for short pages | An operator would have to know of it, and B1500 returns for whoever sets it. |
| Have the store's refusal give the size and the revision | It saves one pass, but a relay's own refusal has neither, nor has an older replica's. |
| Send every oversized response in this way | It would end most of B1202, but a range that is served today could then fail half-way, on a compaction. It was not tried. |

**Cost.** Such a page is read twice. If a client compacts its revision meanwhile, or the server sends its clients away, the message is cut short and the call fails. It is never a shorter page.

**Left.** The largest response still limits JSON, Steadyhand's own client, transactions, and ranges that are filtered or sorted otherwise. They can read in pages or with RangeStream.

**Test.** `steadyhand.TestAPageThatIsTooLargeToHoldComesWhole`, at a replica and through a relay, while one of the page's keys keeps changing.

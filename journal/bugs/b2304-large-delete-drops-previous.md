# B2304: a large delete reached watchers without its previous values, or ended their watches

**Who found it.** An independent test that checked clients' records against the promises.

**How it showed.** With no fault, a tree of 125 MB was deleted in a store whose history kept about 40 MiB. Of 174 up-to-date watchers with `prev_kv` at the replicas, 53 were ended as compacted.
If the other writes were outside their range, 37 of 144 got the deletions without their previous values, and no error. At a relay it was 46 of 76.

**Causes.** The history charges a deletion for its old values, so such a delete is trimmed as soon as it is made.

1. The store keeps trimmed changes for a watcher that is waiting for its turn, up to a limit. It left out the size of the revision at the hold, but a watcher was often held at a small write just before the delete, which then counted in full.
2. A relay with no room for a response drops it, and creates the watch again later, at any replica. By then the old values were freed.
3. Whenever a previous value was missing, the event went without it. That is etcd's behaviour after a client's `Compact`, but trimming is not the client's doing.

**Fix.** There is one for each cause.

1. No deleted or replaced value counts against a hold, wherever it lies: keeping it takes no more memory than the store had before. What has been *written* since is still limited. This also covers a lease with many large keys, a transaction that shrinks large values, and several large deletes in a row.
2. Every replica keeps the old values of the compacted revision for 30 s after trimming reached it, unless a client compacted it. So a watch that begins there a moment later is whole, whether a relay or a reconnecting client sends it.
3. A watcher that needs a previous value which trimming has taken ends as compacted, and is told the next revision.

**What was not chosen.** The relay could have kept the response, but then its memory would have no limit. It could have kept its stream open to keep the replica's hold, but that needs a hold that outlasts the sending, and would not help a client that reconnects.

**Cost.** The memory of a delete that is larger than the history comes back up to 30 s later. A watcher with `prev_kv` that resumes from before the history now ends if its key was changed meanwhile, where it used to get the event without its previous value.
No replicated rule changed: what is freed when already differed between replicas.

**B2483** came from the first fix too, and `steadyhand.TestTheSmallestBudgetIsACeiling` found it. Deleted values take no more memory than before only until new writes take their place.
With a budget of 416 MiB, the peak rose from at most 357 MiB to as much as 462. Now both of the first two fixes apply only while the store's resident memory is within its share. Beyond that a watcher may end as compacted, as it used to.
Going by the bytes in use was tried first, and still reached 455 MiB, since free slots of another size stay resident.

**B2513** came from the first fix, which let a *new* watch from the present revision go without previous values. Otherwise a client that lists, and watches from the list's own revision, could never begin in an idle store.
An independent test of the fix showed that etcd's Go client, resuming after 35 s, passes for such a watch. The exception is gone. Instead the present revision's old values stay until the next write, if they are under 64 MiB.
After a restart, or a larger delete, a watch with `prev_kv` from an idle store's trimmed present revision is ended, and must begin at the next.

**B2452** has the first cause too. An independent test of the core found that revoking a large lease, or a large delete in a transaction, ended up-to-date watches that had *not* asked for previous values. With the fix, its two cases each ended 0 of 30.

**Tests.** `watch.TestAChangeLargerThanTheHistoryReachesEveryWatcherWhole` and `watch.TestAWatchThatResumesAtATrimmedDeleteIsWholeOrEnds`. The random test of watches now accepts a missing previous value only after a client's `Compact`.
On real processes, the three cases that showed it gave 0 of 48, 0 of 48 and 0 of 32 watchers.

# B88: a follower that was short of CPU grew without limit

**Found by** an independent test of the core.

**How it showed.** Under transactions of seven small puts, a follower whose CPU quota kept it a second or two behind grew by 17 MiB a second, to over 1,100 MiB with a budget of 512.

**Cause.** Each step freed two records for each command, however many it wrote. A replica that is always behind has no idle step in which to make up for that.

**Fix.** That of [B26](b26-history-overshoot.md): a step frees by the memory that it took. The same follower now stays near 140 MiB.

**Cost.** None of its own.

**Test.** `store.TestTidyingKeepsPaceWithTransactionsOfManyPuts`.

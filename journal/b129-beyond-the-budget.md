# B129: four fixes let a replica hold memory that its budget does not set aside

**Found by** a review of the fixes of B8, B32, B35 and B58. It is **still open**.

**How it showed.** By arithmetic. It has not been seen in a real process.

**Cause.** At 5 GiB a replica may hold, beyond what `budget.Plan` reserves: 200 MiB of writes' unread results (B8), 200 MiB of answers beside
an overdraft (B58), 20 MiB of replies for full watch streams (B32), and 512 MiB more of log while a peer copies a small state that large (B35).
They take the garbage's room, of which only 80 MiB is left when every other queue is full. With the keys at their limit too, the resident size can pass the budget.

**Fix.** None. Two were considered:

- Reserving it. 5 GiB leaves the keys 2,520 MiB, and two million of 1 KB need 2,518, so they would no longer fit. At 512 MiB the keys would have about 10 MiB.
- Dividing the present room for unsent bytes in three. A replica of 512 MiB would have 7 MiB for all native answers, and would turn away ordinary ones, which is B8 and B58 again.

Since costly writes wait for room ([B8](b08-refused-but-applied.md)), the room for their results could be smaller without losing them. That would save under a fifth of the excess, of which the largest part is the log
for a peer's copy, so it was not done. What is left to try is one ledger for all that borrows the garbage's room. Until then, leave the machine a fifth more memory than the budget.

**Cost.** None.

**Test.** `budget.TestWhatLiesBeyondTheQueuesFitsTheBudget`, which is expected to fail.

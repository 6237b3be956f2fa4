# B58: one slow reader stopped all other native answers over 4 KB

**Found by** an independent test of the native server.

**How it showed.** While one machine on a slow link read 50 MB, or was sent one large event on each of 300 watches, every other
client's read of a 10 KB key timed out.

**Cause.** An answer is admitted if there is any room, and events always are. Their whole size was then forced into the ledger of
unsent bytes, which left it overdrawn for everybody until the last byte was written.

**Fix.** A connection is charged no more than its share (`share.Ledger.TakeUpTo`). The rest is an overdraft, which stops only that
connection. An answer may overdraw only while all unsent bytes together are within the limit, so memory stays bounded.

At first the slow reader still held its whole share, which left others a tenth of the limit, and their larger answers waited. So an answer of 1 MiB or more that passes the share is now all overdraft, and takes none of it.
Beside it, another client has a whole share: three quarters of the limit, or 150 MiB at 5 GiB. A second answer that is larger than that still waits for the first, since memory must stay bounded.

**Cost.** Beside an overdraft, the others may now hold their shares: at most twice `UnsentBytes` more than before.

**Test.** `TestOneSlowReaderCannotOverdrawTheLimitForOthers` and `TestALargeAnswerDoesNotWaitForAnothersOverdraft`.

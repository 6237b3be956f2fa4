# B60: One client held a relay's window

**Found by** an independent test of security.

**How it showed.** Beside one user's 3,000 costly transactions, nearly all of another's puts through the relay timed out. So did logins, beside 50 wrong passwords at a time. Transactions of 40 large gets failed others' small reads.

**Cause.** Parties took turns for the next free slot, but whoever was slowest to be answered came to hold them all. A transaction of single-key gets was never taken for a large read.

**Fix.** Each link has its own windows, divided by party and client like every other limit. Every copy of a call counts until that replica has answered it. A call that must move and finds no room waits its turn again. A first attempt divided one window for all links and counted calls, not copies; with it, half of the puts still timed out. A transaction of more than 16 reads goes on the side link. (Those small reads had already stopped failing, since a relay now repeats a call for whose answer there was no room.)

**Cost.** A party that is alone gets about five sixths of a window, and one connection about 70%. The window for logins is 16, not 8, and the ordinary one 752, not 768.

**Test.** `relay.TestOneClientCannotFillALink`, `relay.TestCopiesCountAgainstTheLinkThatHasThem`, `relay.TestATransactionOfManyReadsIsALargeRead`. The first required that one party got the whole window and another only a later turn, which was the bug. It now requires that the other's call goes at once, for three kinds of call.

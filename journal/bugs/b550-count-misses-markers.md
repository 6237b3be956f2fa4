# B550: a page's count at a past revision could be too low

**Found by** reading. A large deletion reserves places for its markers, and writes them later. A count waited only for the deletions after its own revision.
But it reads [whole blocks](../past-pages.md) of changes, and keeps them. So a page read just after a deletion kept a block that lacked markers, and every later count from before that deletion
was short by up to 4,095 keys at that replica. The keys of the page were right. The random test missed it because it tidied the store between rounds, and seldom read so late a revision.

**Fix.** A count waits for every unwritten deletion before its end. Meanwhile it counts by visiting keys, as it did before. Waiting only for those that reach into its blocks
would take the size of a block out of `mvcc`, to save time only while markers are being written.

**Test.** `store.TestAPageReadDuringADeletionSpoilsNoLaterCount` counted 2,500 keys of 3,000 without the fix.

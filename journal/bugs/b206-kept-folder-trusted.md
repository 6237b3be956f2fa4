# B206: with `--trust-disk`, a kept folder still blocked a restored majority

**Found by** an independent test of the fix for [B116](b116-kept-old-folder.md).

**How it showed.** Two of three members were restored with no token, and the third kept its folder. With `--trust-disk` the two waited for it, and it answered serializable reads from the old cluster. Nothing was lost.

**Cause.** Only a replica that was not serving stood aside, and one whose disk is trusted serves at once, with no majority.

**Fix.** One that hears no majority of its own cluster stands aside too. It still takes calls from a restored majority of the cluster in its own flags.

**Cost.** None.

**Test.** The end of `node.TestAnOlderFolderUnderAnotherTokenStopsOnlyForARestoredMajority`, which fails without the fix.

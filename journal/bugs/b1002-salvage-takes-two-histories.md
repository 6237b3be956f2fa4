# B1002: a salvage took the folders of two histories

**Found by** an independent test of salvage.

**How it showed.** A member was killed just after it had acknowledged a put, and the others went on without that put by `accept-risk`. A salvage of all three folders said nothing, and lacked the put.

**Cause.** A folder's history was taken from the entries that it knew to be committed, and the commit index reaches the disk late.

**Fix.** It now reaches to the folder's last command, as a running replica's does.

**Cost.** A folder with a command that never committed is refused too, and must be left out.

**Test.** `salvage.TestAFolderIsOfAnotherHistoryThoughItDoesNotKnowItsLastEntryToBeCommitted` fails without the fix.

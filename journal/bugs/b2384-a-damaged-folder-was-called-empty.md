# B2384: a folder that lacked its base checkpoint was called empty

**Found by** a reading of the code.

**How it showed.** `status` said that the data folder was empty, and spoke of removing it. It still held the only copy of the log.

**Cause.** Nothing can be loaded without the base, so the history is empty, and the message took that for an empty folder.

**Fix.** The message says that no state could be loaded, and to put back the files that the log names. Even to found again, it advises moving the folder aside.

**Cost.** None.

**Tests.** `TestAFolderThatLacksItsCheckpointIsNotCalledEmpty`, which also follows the advice.

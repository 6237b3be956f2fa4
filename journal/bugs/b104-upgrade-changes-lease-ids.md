# B104: an upgrade could drop the leased keys in the log

**Found by** an independent test of upgrades.

**How it showed.** A folder from the development build `f5126b7` was opened by a later one. Twenty acknowledged keys under leases were gone, and nothing was logged. Folders from `9e4ca84` and three other builds were unharmed.

**Cause.** That of [B16](b16-skip-later-writes.md): lease IDs were drawn from the state's hash. That build had changed the sessions' bookkeeping without saying so in the entry, so the replay drew other IDs, and every put under one failed.

**Fix.** IDs no longer depend on the state, and each entry names the edition of the rules that apply it. So that old entries keep their meaning, the tests now replay a folder and a backup that `db2dd87` wrote.

The folders of that development build, and of about fifteen that followed it, are not mended: their entries cannot be told from earlier ones, which must replay the other way. A backup that such a build made restores correctly.

**Cost.** None of its own.

**Test.** `node.TestAnOlderFolderAndBackupOpenWithTheSameState`, which fails if old entries draw their IDs the new way.

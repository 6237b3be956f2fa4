# B210: a skip flag that was left on stopped every replica after an upgrade

**Found by** an independent test of the fix for [B146](b146-skip-unchecked.md), which caused it.

**How it showed.** `93a7a42` skipped a grant that had run, and served. Upgraded with the same flags before the next checkpoint, all replicas exited, asking for `:regardless`.

**Cause.** The stricter checks were applied to a repair that had been made already, which no refusal can take back.

**Fix.** If an older program's leader logged the skip, only its revisions are checked, so that a `:revision` that is added or dropped is still noticed.

**Limits.** Such a leader logged only the entry of its latest skip. An earlier skip given at the same start, or two in one entry, cannot be told from a skip that is new, and are checked in full. The guide to upgrading says so.

**Cost.** None.

**Test.** `store.TestASkipThatAnOlderProgramMadeIsNotRefusedAfterwards`, which fails without the fix. The case "before the repair" of `TestASkipOfAChangeOfUsersIsRefusedIfWritesFollowed`
logged its repair as an older program does, and so required this refusal. It now logs it as this program does, and is refused as before.

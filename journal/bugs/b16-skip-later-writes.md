# B16: `--skip-command` undid later writes

**Found by** an independent test of the operator's procedures.

**How it showed.** A put was skipped after other writes had been acknowledged, as when a command kills only on replay. A later lease was gone, so was a key under it,
and a later compare-and-swap was undone. Nothing was logged.

**Cause.** Later entries were replayed on a state that differed in two ways beyond the command's own effect. Lease IDs were drawn from the state's hash. And every later revision was one lower.

**Fix.** A lease's ID now comes from its command's identity and place alone. Nothing else is drawn from the hash.

Whether the command took a revision cannot be known without running it, so the operator says: `INDEX:TERM:POSITION:revision` makes it use one up. The operator need not guess.
Each entry now names the last entry that the leader had applied, and its revision then. A replay that skips a command compares its own revisions with those, and if they differ and
other commands followed, the replica refuses to start and says what to give it. The same check finds later writes that rested on the skipped command itself. Only `:regardless` gives them up.
A command that killed every replica from the first leaves no such trace, and is skipped as before.

Of the same kind: a flag that was left over from before a restore stopped the new cluster, with the advice to empty its folder. A place before the start of its log is now ignored.

A later write can also go another way and shift no revision, as a transaction with a put in both branches does. So with `:revision`, the replica also refuses if a later write compares a key
that the command may have written, or keeps its value or lease (`store/skipkeys.go`). Entries say whether their leader had already skipped the command, so writes since the repair do not count.

**Limits.** [B146](b146-skip-unchecked.md) and [B152](b152-skipped-revocation.md) found holes in these checks, and widened them. That refusal is cautious: the transaction might have gone the same way. Entries that the older program logged replay as they did, with IDs from the hash ([B273](b273-skip-in-old-log.md)) and no check of revisions.

**Cost.** About 12 bytes an entry. With `:revision`, one revision has no event.

**Test.** `store.TestASkipKeepsLaterWritesOrIsRefused`, `store.TestASkipThatMayFlipALaterTransactionIsRefused`, `store.TestASkipInTheOldClusterDoesNotStopARestoredOne`, and `TestASkipOnReplayLosesNoLaterWrite` in `cmd/steadyhand`.

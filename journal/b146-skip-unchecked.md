# B146: `--skip-command` still undid later writes, in three ways (one is open)

**Found by** an independent test of the fix of [B16](b16-skip-later-writes.md).

**How it showed.** Each time the command had run, and the replicas started with no refusal.

1. A grant of the root role was skipped. That user's later deletion of another was denied on replay, and the deleted user logged in.
2. One skip had `:regardless`. A later transaction that compared the key of another, earlier skip took its other branch.
3. A command was skipped, the cluster served, and then an earlier command was skipped too. A transaction in between, on the earlier one's key, took its other branch.

**Cause.** (1) Changes of users take no revision and write no key, so neither check saw them. (2) `:regardless` cleared the checks of all earlier skips.
(3) An entry names only its leader's latest skip, which is taken to mean that the leader had made all earlier ones.

**Fix.** (1) A replica refuses to start if it skips a change of users or roles that a leader had run, and any other command followed before the repair.
(2) `:regardless` leaves the other skips' checks alone, of revisions as well as of keys.

**Still open: 3.** The log is the same whether both commands were skipped at once or the later one first. To refuse both would stop a cluster that was soundly repaired
at its next restart. Entries would have to list all of their leader's skips, which was not tried. The check of users has the same hole.

**Cost.** Both refusals are cautious: the later writes may not have needed the change of users, and revisions that a `:regardless` skip shifts are blamed on another skip,
which then needs `:regardless` too. No format changes.

**Test.** `store.TestASkipOfAChangeOfUsersIsRefusedIfWritesFollowed` and `store.TestRegardlessExcusesOnlyItsOwnSkip`.
`store.TestASkipOfAnEarlierCommandAtALaterStartIsChecked` shows what is open.

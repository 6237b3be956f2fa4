# B265: the documents did not say that going back to `db2dd87` strands running relays

**Found by** an independent test of upgrades.

**How it showed.** A cluster was upgraded, and then restored from its earlier backup with `db2dd87`. A relay that kept running served nothing, and logged that it must be restarted. The documents said that relays follow a restore.

**Cause.** A relay or a native client follows only a cluster that shows its descent from theirs, and that version shows none. To follow it would be to follow any stranger at those addresses.

**Fix.** [The steps](../../CHANGELOG.md#020-and-010) now say to restart them. The programs are unchanged.

**Test.** None, since it takes the old program. On real processes, a restarted relay of either version served at once. After going back to `93a7a42`, the running relay followed by itself. Native clients have the same rule, but were not run.

# B2316: `--put-back` wrote to a stranger, and stopped at one value

**Found by** an independent test of the archive, on real processes.

**How it showed.** Given another cluster's endpoint, it created the keys there. One value of 2.2 MB stopped every run, with at most 236 of 5,001 keys back. By reading, so did a quota or a permission.

**Cause.** Nothing compared the cluster with the archive. The client's own limit of 2 MiB applied, and only one of the server's refusals was passed over.

**Fix.** It uses only endpoints whose ancestry is related to the archive's, and fails if any is not, unless it is given `--other-cluster`. The client has no limit. A key that is refused for its size, a quota or a permission is listed, and the rest go on.

**Cost.** Copying keys to a cluster that was founded afresh takes the flag.

**Tests.** `TestKeysArePutBackOnlyIntoTheirClusterAndPastRefusals`.

# The releases' numbers

The first five releases were known only by their commits, which told a reader nothing about their order. They were numbered afterwards, and [the changelog](../CHANGELOG.md) and the manual use the numbers. Older journal entries, the recorded data folders and `localtest.LastRelease` still use the commits.

| Release | Commit | Data folder | Cluster versions |
|---|---|--:|---|
| 0.1.0 | `9e4ca84f` | 2 | none |
| 0.2.0 | `db2dd876` | 3 | none |
| 0.3.0 | `e153f93a` | 5 | none |
| 0.4.0 | `cae2f07e` | 6 | 1 to 2 |
| 0.5.0 | `dd9a6d4a` | 6 | 1 to 3 |
| 0.6.0 | `6af32f7c` | 6 | 3 to 4 |

**No program of these releases knows its number,** and the repository has no tags for them. `steadyhand version` begins with the name that `scripts/release` was given, which by default is the output of `git describe`, and so a commit. A plain `go build` shows Go's pseudo-version, which ends with the commit, or else "development". The last two columns are printed by every build and differ for each release, so the changelog tells users to go by those. A commit between two releases can show either's.

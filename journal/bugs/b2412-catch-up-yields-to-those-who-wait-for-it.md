# B2412: a catch-up yielded to the clients that were waiting for it

**Found by** a simulated scenario with a second pair of faults during a catch-up.

**How it showed.** A follower still lacked 4 s of the log when two other replicas' disks went slow. Commits then needed it, yet it went on at about 45 MB/s, and 2,450 commands failed.

**Cause.** Every brake yields when clients are late, and [the demand](../catch-up-demand.md) follows the writes, which had stalled. So the catch-up was slowest when it was the only cure.

**Fix.** While too few voters are both well and level to make a quorum, the demand would send what is left in 2 s, and not in a minute.

**Cost.** None while a sound quorum exists. Otherwise a catch-up may take half of its donor's link before clients' answers.

**Test.** `scenario.TestACatchUpThatCommitsWaitForIsHurried`.

# B1166: by chance, a busy client stayed at a slow replica for over five seconds

**Found by** a check of [the changes to trials](../fewer-guesses.md) on real processes. The bug is older.

**How it showed.** 80 of etcd's Go clients each made 60 reads a second, and one replica of three became 50 ms late each way. In three runs of six, one or two clients still used it after 7 s, and once after 14 s. One of those runs was from before the changes.

**Cause.** A busy client brings a third of its bounced calls back by chance. After each pair of those the next trial waited four times as long, from 250 ms, also if one had been served elsewhere in between.

**Fix.** The rest begins at 60 ms, doubles, and starts afresh when a call is served elsewhere. In four runs the last client left within 4 to 6 s, and p99 was back within 3 s.

**Cost.** A client with one endpoint has about 20 calls bounced in a fault's first minute, where it had 10.

**Test.** `h2.TestChanceDelaysATrialLittleAndALoneClientIsSeldomTried` fails without the fix.

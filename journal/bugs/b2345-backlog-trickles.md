# B2345: after a slow spell, the Go client failed its backlog while the cluster idled

**Found by** an independent test of clients, on real processes. Three replicas got 5% of the time for 8 s, while a client made 1,500 reads a second with deadlines of 30 s. Afterwards it answered new calls in 2 to 10 ms, but sent only 20 to 100 old ones a second. Of 10,500, over 9,000 failed.

**Cause.** The pace was a share of the rate of answers at the moment when the backlog was set aside. That was the fault's rate, about 60 a second, and it was not measured again.
The share grew with a run of prompt answers, and any one answer over 8 ms ended the run. A model of one client needs both faults: with no late answers the old code took 3.1 s, and with one in ten it failed 3,763 to 7,307 calls.

**Fix.** No figure from the overload is used. [The pace](../backlog-pace.md#a-pace-that-follows-the-present) goes by the present rate of answers, and by a guess that grows for as long as no replica has a queue.
In the model a backlog of 10,000 now takes about 3 s with no late answers, and under 8 s even if all are late.

**Cost.** On a rationed disk more of a backlog fails than before, since it no longer runs into the limit again and again: see that entry's table.

**Still open: B2421.** If calls have been running out of time, and many answers are late, the guess comes too late for a backlog with deadlines of 5 s. In the model, with one answer in ten late, about 6,500 of its 7,000 calls still fail. With none late it is about 1,900, where it was 3,463.

**Tests.** `routing.TestABacklogGoesAtThePaceOfAClusterThatHasMended` and `routing.TestMostOfAHopelessBacklogIsSavedOnceTheClusterHasMended` fail without the fix.
`routing.TestMostOfAHopelessBacklogIsSavedThoughSomeAnswersAreLate` is expected to fail.

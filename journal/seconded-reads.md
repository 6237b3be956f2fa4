# Reads in one round trip

**Problem.** A linearizable get was only 1.1 to 1.3 times as fast as etcd's, alone or from 64 callers, and a lock changes hands by one write and two such gets. Nothing was busy: the time was hops and waits.

## A follower's request completes its quorum

A follower asked the leader, which sent a heartbeat, had an answer, and replied. That is four hops and six messages. Among three voters two of each will do.

**Why it is safe.** A round of heartbeats proves one thing: each of a quorum was still in the leader's term at some moment after the read began. Any later leader needs a vote from one of them, so none had been elected when the read began.
The moments need not be the same, nor in any order. A follower's request is made after its reads began, and names its term. The leader takes it later still. If those two are a quorum, the proof is complete.
`model/rejoin.pml` already checks reads that way: it lets answers gather for ever, in any order. So the request is held to all that a heartbeat's answer is.

| What might differ | Why it does not |
|---|---|
| An old or empty disk has forgotten a vote | Its process names no term until it is admitted, just as it answers no heartbeat. Nor does it serve. |
| A member has two processes, or one was restored with its memory | The request and the reply pass the same checks as every message, before they are read. The request must name the leader's present process. |
| A restart | The reply is for the process that asked, as before. |
| The voters change | Both must be voters of the leader's roster as the request comes, and no change may be pending in its log. Otherwise there is a round, as before. |
| A new leader does not know the commit index | It must have applied an entry of its own term. |
| Far followers commit first | While the leader has released more than it has committed, there is a round. |
| A follower has fenced its leader | It names no term, so a deposed leader is no more useful than it was. |
| Other replicas' reads | The request speaks only for its sender's, which are all that it is known to follow. |

Three scripts cover a learner, five voters and an old disk. The simulator's checker catches a leader that does not wait for its first commit, at seed 2.
**It missed a quorum of two among five in 1,500 seeds,** so only the script guards that. No script has a request of another term: one can reach a leader only from a follower that knows a second process of it. A unit test has that.

Among five, the leader needs one more voter, which saves no hop. A follower could poll the others, as a far one does, at eight messages a round. That was not tried.

Its own gain, in one pair of runs side by side on a noisy machine: a follower's lone get went from 1.07 to 0.74 ms, 64 callers from 23,800 to 30,500 a second, and a lock from 154 to 175 hand-offs.

## Prompt rounds: built, and dropped

Rounds are 0.4 ms apart, at the frontend and again at the leader. An idle Go process sleeps in whole milliseconds, and callers who all wait for one round can add nothing to the next.
So commit `ab54f915` began a round as soon as the last was answered. On a busy machine that seemed to gain. On a quiet one it did not:

| Three runs each | Spaced | Prompt |
|---|---|---|
| Gets from 64 callers, thousands | 55.9; 53.4; 57.4 | 55.7; 54.8; 56.7 |
| The servers' µs for each | 63; 69; 60 | 67; 70; 65 |
| Hand-offs of a lock | 239; 247; 251 | 247; 254; 261 |
| Gets of 100 KB, thousands | 19.3; 19.7; 19.8 | 18.7; 19.2; 17.8 |

One part stays, and both columns have it: a lone write no longer delays the next round.

## Reads overlap their cache misses

The checks of [cost-of-right-answers](cost-of-right-answers.md) cost reads 4 to 9%. A profile showed that most of a check's time was the wait for a cold value, after those for the command, the bucket, the entry and the record.
The state loop now asks for those for 32 reads at a time, as it does for writes. `state.BenchmarkScatteredGets`, on shared cores, went from 4,985, 5,761 and 5,107 ns to 2,921, 3,401 and 2,818.

**That did not win the flood back.** Five replicas, offered 2.5 million gets a second on 1,000 native connections, answered 1.32, 1.31 and 1.41 million, and `dd9a6d4a` 1.47, 1.76 and 1.93, in alternating runs on a quiet machine.
That is 25% less, where it had been 4 to 9%. The build had prompt rounds, and also new quotas, checks of invariants and an owner of the link. Runs to tell those apart, on a busy machine, varied by half and showed nothing.
So the cause is not known, and the flood has not been timed on a quiet machine without prompt rounds.

[width.md](width.md#rates-through-etcds-client) has the timings of the whole.

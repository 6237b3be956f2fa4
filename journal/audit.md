# Audit

Each audit listed the promises from the brief, the README and `docs/`, recorded what clients sent and got while real replicas
failed under load, and checked the record against each. These were the project's own audits, not outside ones. What kept them apart from
the code is that each began without knowledge of the implementation, and made its list and its checks before reading the server or the client.
The first five did not keep their recorders, so their runs cannot be repeated. **They missed wrong answers** that [other clients and checks found later](right-answers.md).

**One wrong answer was found, in the fourth round, and fixed. No crash was found.** The other findings are about availability. Replicas got stuck only on disks far below the documented size, and one such case remains (20).
The latest audit is [the sixth round](#sixth-round-a-recorder-that-is-kept). The third leaves two misses of promise 3 unexplained, and the fifth one late second.

| Pass | Commit | Lab runs (seeds) | Lab records | Recorder runs (seeds) | Recorder operations |
|---|---|---|--:|---|--:|
| First | `c3411b8` | 20 (9101 to 9118) | 10.3 million | 5 (71, 72, 74 to 76) | 1.15 million |
| Repeat | `63713a9` | 14 (9201 to 9214) | 7.2 million | 4 (81 to 84) | 0.64 million |
| Short repeat, of restarts and `--trust-disk` | `222ab12` | 2 (9301, 9302) | 0.7 million | 3 (91 to 93) | 0.29 million |
| Spot check | `84104dd` | 1 (9402) | 0.3 million | 1 (95) | 0.1 million |

Commits after `84104dd` are not covered. A run of two slow replicas there (9401) gave no result; [a repeat](#repeated-after-the-last-fix) has since checked promise 3 there.

After `4043fa3`, a change to admission, four more lab runs of 60 s (a slow majority, old disks with loss, two wipes, and random faults; seeds 9901 to 9904)
had no violation, crash or stuck replica. They did not measure promise 3.

## Method

**The lab** ran new scenarios of 50 to 120 s at 3,000 to 10,000 commands a second, on 3, 5 and 7 replicas, with our client and etcd's:
a pause, kill or partition during catch-up; a second fault during a change of leader or a threefold burst; old disks beside a lossy peer;
two wipes with a slow third; pauses longer than a lease; a slow majority that heals; starved processors under etcd's clients;
power loss of all, again during the restart, and during catch-up; `--trust-disk` without old disks; two slow at once; and random schedules.

**A separate recorder**, which shares only the public client with this repository and is not kept in it, started its own replicas. It killed one, some or all, stopped them
in turn, and paused a minority or a majority. Its hardest fault left the newest writes on a bare majority, then froze one holder and gave the others empty or old disks.
Writers used unique values, a third with deadlines under 1.5 ms, and settled unknown outcomes with `WithIdentity`, often from another client.
Readers were pinned to each replica. Four watchers followed every key, two of them resuming every 700 ms. Lock holders sometimes stalled past their lease.
To show that it can fail, one run retried without identities, read serializably and revoked leases early: it reported 1,255 repeats, 541 stale reads and 2 early expiries.

Several clusters shared one machine, at times overloading it, so latencies here are rough. One power cut of three in the power scenario was skipped by the lab, for want of free replicas.

## Promises

| Promise | Check | Result |
|---|---|---|
| 1. An acknowledged write survives a minority's failure, and a power cut of all | lab `durable`; recorder: each is in the watched history at its revision | Held |
| 1. Corrupt files are repaired; a failed sync exits; a full disk returns | lab `corrupt`, `fail-sync`, `full` | Held |
| 2. Linearizable | lab; recorder: no answer is older than one finished before it began, and each read equals the history at its revision | Held. Porcupine gave up on up to 10 keys a run |
| 2. Exactly once; a bare context error means "never applied"; etcd's clients' writes are not repeated | lab; recorder: no value twice, none that was disowned, versions equal counts | Held |
| 3. p99 within 2x in 5 s with two slow | leader and follower: 200 ms fsync, 40 ms delay, intermittent pauses, 10% CPU | Held: 0 to 100 ms, against a healthy p99 of 10 and 19 ms |
| 3. A slow replica sends etcd's clients away | 5% CPU on one, 10% on two | p99 recovered in 0.9 to 2.9 s; under 0.4% of commands failed |
| 4. A slow or cut-off majority delays or refuses | disk, CPU, loss and pauses on a majority | Held, and service returned by itself |
| 5. Old and empty disks catch up before they vote or answer | lab; recorder's pinned readers and hardest fault | Held, with up to three of seven at once |
| 5. It waits for every member at founding and after all restart, and for an operator when most disks are empty; `accept-risk` works only then | by hand, first pass | As documented, and `status` says why |
| 5. `--trust-disk` is safe without old disks | lab and recorder | Held |
| 6. A renewed lease never expires | lab; recorder: no deletion within a TTL of sending an acknowledged renewal | Held |
| 6. An abandoned lease expires | lab's bound; recorder: none is left at the end | Held. First pass: 3 s leases lasted 3.5 to 13.8 s, outages included |
| 7. Watches are ordered, gap-free and resumable | lab; recorder: every revision in turn, the same for all four | Held |
| 7. A trimmed watch says so, and a quiet one resumes | by hand, first pass | Held |
| Fencing tokens rise, and an old one is refused | lab; recorder: each guarded write is by the oldest live lock key | Held |
| Replicas converge | both compare each replica's own copy | Held |
| README: `demo`, `etcdctl` 3.7.4, `status`, `/health`, an unimplemented call's error | by hand, first pass | Work as written |
| The tests and constants that the documents name exist | search, first pass | All do |

**Not checked:** the full size (60,000 a second, 3,000 clients, 2 GB, 40,000 leases) and the README's figures; promise 3 for mild or moving faults; the limit of each queue,
and each wait in `waits.md`; clock drift; torn sectors; a diverged replica; forgotten identities; a member that returns with a conflicting history;
faults during founding; a cluster of one; several machines. "Does not vote" is seen only through its consequences.

## Findings

1. **A replica that is cut off from the majority keeps etcd's own clients.** With two of five partitioned for 20 s, 40% of their commands timed out throughout.
   That run, which also paused a follower, lost 104 leases whose renewals were never acknowledged. Our client leaves. Not fixed; the README and the guarantees now say so.
2. **An election that needs a slow disk takes many tries.** With the leader and another wiped, the outage was 2.2 s when a third's sync took 300 ms,
   7.6 s at 700 ms, and 13.7 s, over ten terms, at 1.5 s. That is within promise 4. Not fixed; now in the guarantees.
3. After a slow majority healed, 26 s passed in the first pass before every replica served a direct read, probably because of probation. Our client was being served.
4. `health.TestASmallDelayIsCaughtInLongSpellsButNotInShortOnes` failed at the first three commits: spells of 100 ms were convicted. `84104dd` fixed the system.

## Repeated after the last fix

A separate pass ran the scenarios and the recorder above, and `random`, with fresh seeds, each run alone on an 8-core virtual machine.
The detector changed meanwhile, so they were run again. **There was no violation, crash or stuck replica.**

| Commit | Lab runs (seeds) | Lab records | Recorder runs | Recorder operations |
|---|---|--:|---|--:|
| `222ab12` | 19 (from 31001) | 10.1 million | 4, two with `--trust-disk` | 0.93 million |
| `84104dd` | 18 (from 33001) | 9.2 million | 4, two with `--trust-disk` | 0.88 million |

- **Promises 1, 2 and 4 to 7, fencing and convergence** held, by the checks in the table. Porcupine again gave up on up to 10 keys a run.
- **Promise 3** held with two slow: p99 was back within 250 ms. Under etcd's clients, two starved replicas took 4.45 and 3.95 s, close to the limit.
- **Founding with `--trust-disk`**, at `222ab12` only: 346 new clusters of 3 or 5 each had random members killed five times in their first three seconds
  (530 times before any write was acknowledged), and a minority sometimes wiped. Every replica then served, and held every acknowledged key, 82,592 in all.
- **A full disk on a follower, then a power loss of all** (`dccca94`). With 1 s between them every replica served again, but so it did with that commit reverted, so this shows little.
  With 0.1 s and 8 KiB values, the reverted lab left a replica full until the run was stopped in two runs of three, and the fixed lab in none of five. The change is right, and loosens no check.
  Of the eight runs with large values on the fixed lab, which are in the table only for `84104dd`, five were checked and clean. Too short a time limit ended the other three during the check, after all five replicas had served.
- **Findings 1 and 2 stand:** 88 and 89 leases lost behind a cut-off replica, and 11 s without service after two wipes beside a 1.5 s sync.
  A random schedule under etcd's clients lost 4 leases, none after an acknowledged renewal.

Not run: the checks made by hand, and all under "Not checked". The lab again skipped the power scenario's cut of three followers.

## Second round: members, users, backups, locks, relays

A new audit listed the promises afresh from the brief, the README and `docs/`, and wrote new scenarios and a new
recorder before reading the server. **No wrong answer or crash was found, and no replica needed a hand. A relay did** ([finding 5](#findings-of-the-second-round)).
That fix came from the audit itself, and a separate review [found it incomplete](#the-second-round-repeated).

| Commits | Lab runs (seeds) | Lab records | Recorder runs (seeds) | Recorder operations |
|---|---|--:|---|--:|
| `f8ae6d7` to `d3ea277` | 18 (from 51001) | 5.4 million | 21 (5301 to 5704) | 1.28 million |
| `b58b77a`, all again | 16 (from 6001) | 5.3 million | 9 (6003 to 6011) | 0.23 million |
| `416f0bc`, a spot check | none | | 3 (6101 to 6103) | 0.09 million |

**The lab** ran 2,500 commands a second with both clients, some runs under TLS: a wipe, partition, pause or power cut during a replacement; a disk rolled back across
two replacements; faults in a fourfold burst and beside a greedy client; faults on the donors of a catch-up; old disks beside a lossy peer; pauses longer than a lease;
a slow majority that heals; rolling restarts; random schedules. It skipped some faults for want of free replicas, in the last two kinds. Porcupine gave up on up to 10 keys a run.

**The recorder**, which is not kept here, ran 3, 5 or 7 replicas and two relays with authentication on. Each call took a random way in: native, gRPC or JSON, to one replica,
all, or a relay. It killed, paused, cut off, wiped and rolled back replicas, and replaced, removed and added members with a second fault in the middle.
A run that misbehaves on purpose (no identities, serializable reads, no revocation, no waiting for the lock, overstated TTLs) is caught on each count.

| Promise | Check | Result |
|---|---|---|
| 1, 2, 4, 5, and the same while the members change | lab; recorder: every answer against the watched history and real time; the replicas' final copies | Held |
| A named request is applied once, by any way in, and each copy gets the first result | retries after 1 to 400 ms, across replicas and relays | Held, also with tokens of 3 s |
| An unnamed write is not repeated by a bounce or a relay; one that our client disowns never shows | no value twice in the history | Held |
| Overload refuses, and applies nothing that it refused | lab, under bursts and a greedy client | Held |
| 6. Leases | lab; recorder: never gone within a TTL of an acknowledged renewal, none left at the end | Held |
| 7. Watches, also through relays | whole-history, hopping and "from now" watches, and their progress reports, against the history | Held |
| A quiet watch outlives trimming, and a compacted one says so | 96 watches on 64 KiB of history; then under `Compact` | Held |
| Lock and Campaign exclude each other and `concurrency`; Observe shows only leaders, in order | each guarded write is by the oldest key | Held |
| A call that timed out cannot release the lock that its retry won | the first call held at a paused or cut-off replica, 240 a run | Held |
| After a revocation, no write or linearizable read, and no later data by any read or watch | four ways of revoking, during faults, then a secret is written | Held |
| A backup, asked for or scheduled, is the state at one revision, with its users; one asked for has all earlier acknowledged writes | each, taken during faults, restored and compared with the history | Held |
| A restore keeps out a forgotten member; with a bump, revisions rise and old watches end | on the same addresses, under running clients | Held; **not through relays**, until fixed |
| `member replace` can be run again; the list is linearizable; a removed member gives no stale answer | recorder | Held |
| Bad input crashes nothing; large values arrive whole | 10,000 garbled HTTP/2 and native connections a run; one run under the race detector | Held |

**Not checked:** promise 3, and every figure, since the machine was overloaded throughout (a load of 50 to 130 on 32 cores); the full size; users known by certificate, relays under TLS,
reloading and revocation lists; import, versions and `--allow-stale`; `accept-risk`, `--trust-disk` and `member update`; the memory budget and the queues' limits; clocks.

### Findings of the second round

5. **After a restore, a running relay served nothing until it was restarted, and did not say why.** It kept to the first cluster that it had seen, and its log showed only the earlier
   loss of the connection. `d3ea277` has it begin afresh once most of its endpoints are in another cluster and its own has no leader.
   `relay.TestARelayFollowsItsEndpointsToANewCluster` fails without that, and the run that found it passes unchanged.
6. With two disks rolled back and 25% loss on a third replica, nothing was served for 13 s, until the loss ended. That is within promise 4, and like finding 2.
7. Finding 3 seems to stand: after a run of pauses and cuts, 22 s passed before every replica answered a direct read. The cause was not looked into.
8. Two recorder runs hung in etcd's own Go client, which did not close a cancelled watch: once deadlocked inside itself, and once with its only endpoint switched off.
   The recorder now waits 10 s for that, and still requires it of our client. Both seeds were then clean.

Six earlier recorder runs are not counted. The recorder had stopped replicas while it was still comparing them, so they never finished; until then the five that were meant to behave had shown nothing.

### The second round, repeated

A separate pass read the list against the brief and the README, and ran it all once more at `6149d0f`, after the last fixes.
**There was no violation, crash or stuck replica.** Nothing was run twice.

| Commit | Lab runs | Lab records | Recorder runs | Recorder operations | Seeds |
|---|--:|--:|--:|--:|---|
| `6149d0f` | 16 | 5.1 million | 9 | 0.31 million | from 9696001 |

- **The list** has all of the brief's promises but the third, which these runs cannot judge: they overloaded the machine (a load of about 85 on 32 cores). The README's claims that it leaves out are under "Not checked",
  or were checked by hand in the first round. The first round's own scenarios, such as those for `--trust-disk`, were not run again.
- **The checks can fail.** A tenth recorder run misbehaved on purpose, and was caught for stale reads, repeats, misplaced writes, leases, locks and revoked users. It does not exercise the checks of watches' order,
  backups, members or convergence, which were at most read. The lab's checks have `history.TestEachCheckPassesAndFails`. Porcupine gave up on 2 to 10 keys a run.
- **etcd's own clients lost 13 leases** of 3 s under pauses of up to 6 s, none within its TTL of an acknowledged renewal. That scenario had lost 7 and 8 in the second round. Our client lost none.

9. **Finding 5's fix was incomplete**, which reading found and these runs do not show. After a restore, our client behind a single relay could read, but its writes failed. `5916d22` fixes that, and is in the
   commit above. It came from this pass, and has had no separate review. [test-changes.md](test-changes.md#fourth-reading) has the cause.

## Third round: copies under churn, and spreading

A new audit listed the promises afresh and wrote new scenarios and checks before reading the server.
**No wrong answer, crash or stuck replica was found. Promise 3 was missed for two faults of nine**, on a shared machine ([finding 10](#findings-of-the-third-round)).

| Commit | Lab runs (seeds) | Lab records | Recorder runs (seeds) | Recorder operations |
|---|---|--:|---|--:|
| `f130c48` | 4 (70101 to 70104) | 1.1 million | 4 (70201 to 70205) | 0.38 million |
| `0a5c34f` | 8 (71001 to 71015) | 2.2 million | 7 (71003 to 71009) | 0.67 million |
| `f67bb53`, a spot check | 1 (72032) | 0.3 million | 2 (72026, 73004) | 0.13 million |

**Repeated after the last change to the server**, at `5cd460c`, on an idle machine with new seeds (796101 to 796142): this round's 16 runs and the second round's 26, with 7.4 million lab records and 0.85 million
recorder operations. All were clean, promise 3 included, and the two that misbehave on purpose were caught.

**The lab** ran 1,400 to 3,000 commands a second, mostly with `--link-mbit 1`: followers cut off from each other while the leader is replaced; a pause longer than a lease during a replacement;
a rolled-back leader beside a lossy peer in a burst; a slow majority that heals into a pause; narrow links; power cuts; random schedules. Some runs had TLS, seven replicas or etcd's client.

**The recorder** is the second round's, with a new load, on 3, 5 and 7 replicas with authentication on. It keeps changing 23,000 to 58,000 leases, and as many clients' unacknowledged results of up to 700 KB,
in some runs past the 64 MiB that the cluster keeps. A replica is wiped, rolled back or left behind, and copies up to about 220 MB. Late in the copy, its donor is killed, wiped, paused, starved or cut off,
or it or the leader is killed. At `0a5c34f`, 27 of 31 such faults landed before the copy ended. The aim is by the last copy's size, so not all were within the leases and results, which come last.
Five of the seven runs there spread, which evened out what the replicas wrote. The counts below are for that commit.

| Promise | Check | Result |
|---|---|---|
| 1, 2, 4 and 5, also while spreading and while the members change | lab; recorder: every answer against the watched history and real time; the replicas' final copies; no error in any log | Held |
| 2. A rebuilt replica gives a retry its first result, byte for byte, and never runs it again | 49,000 old identities sent to replicas just rebuilt, or restarted from a copied or their own checkpoint | Held |
| A result is given up only once acknowledged, beyond the limits, or with its user; it never comes back | the same; users deleted with their results | Held |
| Another user's identity is refused, even to root | 3,900 of those | Held |
| 5. A replica never answers from half a copy | 73,000 serializable reads, each against the history at its revision | Held |
| 6. A rebuilt replica has every lease, its keys and its time | 27,000 leases against the recorder's clock and between two answers of another replica; the whole list | Held ([finding 11](#findings-of-the-third-round)) |
| 6. No lease ends early, and abandoned ones end | 16,000 asked for in their last 20 ms; none left at the end | Held |
| A backup taken meanwhile is the state at one revision | 17 restored: keys, the list of leases, their times, and 17,000 old identities | Held |
| 4. Calls wait out an outage, end at their deadlines, and are applied once or as disowned | 1,350 to 2,600 waiting for 3 to 12 s, with a majority paused, cut off or killed | Held. All had ended 1.6 s after it |
| 7. Watches; locks and fencing; revoked users | as in the second round | Held |
| 3. p99 within 2x in 5 s, with the leader and a follower slow | 250 ms fsync, 4% of a CPU and 12% loss, three times each at 3,000 a second | Seven in 0 to 150 ms; **5.35 and 5.9 s** |

**The checks can fail.** A run that misbehaves on purpose was caught on 17 counts, now also for watches' order, backups and convergence. A server with two planted bugs was caught for both:
one bit flipped in each large result that it imports, which the replicas' hashes do not cover, and a backup's summary taken too late.

**Not checked:** the full size, and the README's figures; slow disks during a copy; a client forgotten after five idle minutes; the second round's list, of which only its main checks and three of its runs were repeated;
and all that it left unchecked, except promise 3. Porcupine gave up on up to 10 keys a run. At `f130c48` the new load had one whole-history watcher, by the recorder's mistake, and later three.

### Findings of the third round

10. **Two misses of promise 3, not explained for certain.** With 4% of a CPU on two (seed 71001), p99 settled at 13 ms against 4.4. With 12% loss on two while spreading (71002), it was 32 against 8.2.
    The leader was replaced at once both times. The runs had the machine's lowest priority, and a full-size run began beside each within 2 s of its fault, which is the likely cause.
    Both were then run once more with the same seeds, at `f67bb53`, at normal priority and with four cores a replica: all six faults recovered in 0 to 150 ms. So did the six of the repeat below.
    Nothing was fixed for them, so the misses stand, and that the healthy three were starved too remains an inference.
11. `TimeToLive` can be a second lower than the client's own clock suggests, in about 1% of answers: it rounds down, and [leaves out the slack](lease-clock.md). The first run (70201) reported that 31 times.
    Nothing promises otherwise, so the check was wrong. It now allows one `MaxTickMillis`, of which under 300 ms was used, and the check in a lease's last 20 ms was added in its place. That seed was then clean.
    **A [separate review](test-changes.md#sixth-reading) accepts the change, but not all of its reason.** None of the seven promises was broken, and the error is on the holder's safe side. But the old check
    already allowed for rounding, and [etcd.md](../docs/etcd.md) called this answer the same as etcd's, so it had found a real difference. That is now documented, not removed.

## Fourth round: users who come and go, and crowds

**The third round had passed with four bugs in the server.** The [simulator's seeds with users](simulator.md#with-authentication-on) found them afterwards. No round had added a deleted user again, or turned authentication off.

- A write was denied because its certificate named no user, and another copy ran once the user was added.
- After a user was deleted, added and deleted, the retry of a write that had run was told "permission denied".
- A door refused a token for good although it had forwarded the write twice, and the second copy ran with authentication off.
- The same, when the network duplicated the batch.

A new audit then listed what the documents had newly promised since `5cd460c`, and wrote the checks before reading the server.
**Reading then found a fifth wrong answer** (finding 12). **After its fix, no run found a wrong answer, a crash or a stuck replica.** One control run missed a count (13), and leases were lost under overload (14).

| Commit `9636eab` | Lab runs | Lab records | Recorder runs | Recorder operations | Seeds |
|---|--:|--:|--:|--:|---|
| The second and third rounds again | 24 | 7.3 million | 18 | 0.70 million | 1969801 to 1969842 |
| New | 2 | 1.5 million | 9 | 0.39 million | 841001 to 841011 |

None of these was run twice. The two runs of promise 3 had the machine to themselves, and recovered from all six faults in 0 to 100 ms. The rest ran up to sixteen at a time, and overloaded it.

The recorder has two new loads, on three or five replicas and three relays, one of which knows a single replica. Meanwhile replicas are killed, paused, cut off, wiped and rolled back.
In one, under TLS, users with certificates, passwords or both were deleted and added again 412 times, and authentication was turned off about 65 times. In the other, 1,200 to 2,000 clients
with one to four calls out each swamp replicas that have 5 or 8% of a core. The lab adds twelvefold bursts and a greedy client, with a leader lost during a catch-up.

| Promise | Check | Result |
|---|---|---|
| A write that our client reports as denied was not applied, and will not be; a token's refusal is not passed off as that | 12,500 writes reported as not applied, against the watched history, with authentication off at the end | Held, after finding 12 |
| A denied write stays denied, and all copies of a named write agree | four copies of each, by any way in, up to 3 s apart; 2,100 denied | Held |
| A deleted user is told that its write ran only if it did | 950 such answers | Held |
| A certificate that names no user is refused | 535 writes while authentication was surely on | Held |
| What is refused for load is never applied, for modest clients too | 46,000 writes refused or given up unsent | Held |
| Renewals are never refused for load, and 6 | no "too many requests" to a renewal; never gone within a TTL of an acknowledged one | Held, but see finding 14 |
| 1, 2, 5 and 7, directly and through relays | every answer against the history and real time; three watchers agree; the replicas' final copies | Held |

Two new runs that misbehave on purpose were caught for disowned, denied, repeated and stale answers, strangers, leases and watches. Nothing exercised the check of refused renewals.

**Not checked:** when modest clients begin to be refused, and how long they wait; over 50,000 sessions; a relay whose leader only a slow voter knows of; changes of members under the new loads; and what the third round left unchecked.
Porcupine gave up on up to 10 keys a run, and the lab skipped one wipe.

### Findings of the fourth round

12. **Our client reported a write as denied that had been applied, and was then denied for good.** It takes a password, a certificate that names no user, and a login while authentication is off, such as the timed renewal of a token.
    The client then kept no token, and passed for its certificate once authentication was on. A staged run (840008) showed both at `9794db4`; a random one (840007) showed only the second.
    `9636eab` keeps a token that is sure to be refused, so the client logs in. The staged run passes, with its own seed and with a new one, and `steadyhand.TestALoginWhileAuthenticationIsOffIsRepeatedOnceItIsOn` fails without the fix.
    That test holds the login, not the retry's answer. Both came from the audit itself.
13. **The repeat's verdict was "not clean".** The third round's run that misbehaves on purpose (1969816) was caught on 15 counts, but not for disowned writes. It disowns them only during a flood, and on the overloaded machine
    its time ran out before the flood began. It was not run again. The same check fired in both new control runs.
14. **Leases were lost under deep overload, though none within its TTL of an acknowledged renewal.** In the lab, on a quarter of a core a replica and with the leader lost three times, 1,500 of our clients lost 354 leases of 8 s,
    and 600 of etcd's lost 28. The cluster answered about a fifth of what was offered. In the recorder a third of all renewals timed out, and one lease of 4 s was lost. So being exempt from refusal does not make a renewal timely.
    The load generator was short of CPU too, and the cause was not looked into. etcd's clients also lost 5 leases under long pauses, as before.
    To see whether [the door's new rule](starved-machines.md) was to blame, a maintainer ran that scenario twice before it and twice with it, on an otherwise idle machine (850001, 850002). None of the four lost a lease, so they do not explain the loss.
15. One new check was wrong, and fired in a trial (840003). It took every error but `UnknownOutcomeError` for "not applied", including `api.ErrResultDropped`, which is documented to mean that the write ran. It had.
    The check now requires such a write to be in the history. A [separate review](test-changes.md#ninth-reading) accepted that.

## Fifth round: power cuts, and checkpoints that rest

A new audit listed the promises afresh and wrote the checks before reading the server.
**No wrong answer, lost write or crash was found. One cluster, on disks far below the documented size, stopped for good** (finding 16).

| Commit | Lab runs (seeds) | Lab records | Recorder runs (seeds) | Recorder operations |
|---|---|--:|---|--:|
| `b4fffca` | 11 (1605001 to 1605011) | 2.7 million | 16, one a trial (1606000 to 1606018) | 2.6 million |

Two more recorder runs were controls. Two lab runs and a recorder run were of `9636eab`, for comparison. None was repeated at `b4fffca`, and no check was changed.

**The lab** ran 3, 5 and 7 replicas, mostly with values of 48 KB: power cuts of all, and again during the restart; a pause and a power cut during replacements and a burst;
old disks beside a lossy peer; a slow or full majority that heals into a power cut; random schedules. Two runs had `--secure`, and one etcd's client. They logged 241 new bases.

**The recorder** is new. Its 1, 3 or 5 replicas have disks of its own making, on which a power cut keeps any subset of the unsynced sectors, lengths and names.
It aims at single calls: a segment's first writes, a rename, a step in freeing a file, or the moment after a new base. 206 of 229 such aims hit.
There were 566 power cuts of a replica and 251 kills, 391 of them during a start, with wipes, old disks, pauses, and slow and full disks. The replicas logged 573 new bases.
One more of its runs had three replicas on a virtual machine's own disk, which lost power 19 times.

| Promise | Check | Result |
|---|---|---|
| 1. Acknowledged writes survive | every key's versions are unbroken; large values match byte for byte; no power cut is reported as damage | Held, also with one replica |
| 2. Linearizable, exactly once | every answer against revisions and real time; 140,000 unknown outcomes retried; 3,300 disowned writes never show | Held |
| 3. Two slow | lab, alone, at 3,000 a second: 250 ms fsync, 4% of a CPU, 12% loss; recorder: slow disks, and frozen | Held: 0 to 150 ms in the lab, with a healthy p99 of 4.5 |
| 4. A slow majority | the same checks, with most paused, slow or full | Held, but see finding 16 |
| 5. Old and empty disks | no answer, even a serializable one, is older than its replica's start | Held |
| 6. Leases | never gone within a TTL of an acknowledged renewal; abandoned ones of 3 s end | Held: within 4.1 s of a healthy quorum. etcd's client lost one, without a violation |
| 7. Watches | 6.6 million events, in order and without a gap | Held; 12 ended as compacted |
| Fencing; convergence | tokens never fall, and 607 old ones were refused; each replica's own copy | Held |

**The checks can fail.** A run that misbehaves on purpose was caught on 16 counts, disowned writes among them. A server planted not to sync a new segment's header was caught in 32 s.
Nothing exercised the recorder's checks of promise 3, of crashes, or of a watch that falls silent.

**Not checked:** the full size, and the README's figures; relays, backups and changing users; the 8 GiB limit with more than one replica; a cut aimed within a change of members;
whether the documented disk is always enough; file systems other than ext4 and the recorder's. Porcupine gave up on 10 keys in one run, and the lab skipped one corruption.

### Findings of the fifth round

16. **A replica can fill its own disk with log, and then never free it.** Checkpoints rest without regard to free space, and only a checkpoint releases log. Three replicas had 150 MB of data on disks of 1,800 MiB,
    and 30 ms more for each sync (1605011). All three filled, and were still stopped 165 s after the syncs were quick again, so nothing could be read back. The documents ask for 14 GB, and warn that full disks stop the cluster.
    `9636eab` passed that scenario within about 1 GB, though with its default memory budget it stopped likewise. The comparison is rough: the failed run shared its processors with another cluster,
    and ended no checkpoint even before the fault. Two recorder runs with small, slow disks did not fill them.
17. **A restart with a long log can take over 10 s.** With about 6 GiB of log on a real disk, a follower replayed for 4.3 s, copied everything from a peer, and served after 12.1 s. On the recorder's disks, three that lost power
    with 6 GiB served after 4.5 s. A sole replica whose checkpoints hung stopped taking writes with 8.7 GiB on its disk, and served 8.7 s after a power cut.
18. A small state does not keep the log short. With about 110 MB of data and 70 MB of writes a second, on a disk that takes 110, the log twice passed 6 GiB before a checkpoint ended (1606003). That is as designed.

### The fifth round, repeated

A separate pass checked `dc5925d`. **No wrong answer, lost write or crash was found. Finding 16's scenario passes, but another cluster got stuck** (19).

There were 14 lab runs (1605011; 1705001 to 1705009; 1705021 to 1705024) with 2.9 million records, and 5 recorder runs (1706001 to 1706006) with 610,000 operations.
None was repeated. Two more were controls: `b4fffca` got stuck again on 1605011, and the misbehaving run (1706003) was caught on 16 counts.

| Promise | Result |
|---|---|
| 1, 2, 5, 6, 7; fencing; convergence | Held. The stuck run's record has no violation, but it was cut short before its read-back |
| 3 | Held: 0 to 50 ms, at 3,000 a second, with a healthy p99 of 9.9 |
| 4 | Held, but see finding 19 |

Small disks passed with 150 MB of data on 1,450 MiB and 440 MB on 2,200, under slow syncs, kills, wipes and power cuts. By mistake, 1705023 had no limit on its disks.

**Not checked:** the full size; long logs; freeing a stuck cluster. Porcupine gave up on 10 keys in one run, and one kill was skipped.
The list of promises omits the brief's two rules (wait only for a quorum; bound every queue). Neither round tests intermittent or moving slowness against promise 3.

19. **Increments can take the room that the next base needs.** Three replicas had 2 GB of data on 5,400 MiB, about the documented least, with 55 MB of writes a second and one follower off for 65 s (1705024).
    After a base, the old chain was freed slowly and not counted as room, so the other two wrote increments until no base could fit. Every checkpoint then failed.
    Almost nothing was answered from 55 s on, and checkpoints still failed 170 s later, with the load gone.

### The fifth round, after the second fix

A separate pass checked `0e7de42`. **No wrong answer, lost write or crash was found. The scenarios of 16 and 19 pass, but one follower got stuck** (20).

There were 13 lab runs (1605011, 1705024, 1805001 to 1805009, 1805021, 1805022) with 2.6 million records, 5 recorder runs (1806001 to 1806006) with 630,000 operations, and 2 aimed at 20 (1805031, 1805032).
All finished, and none was repeated. The misbehaving control (1806003) was caught on 17 counts.

| Promise | Result |
|---|---|
| 1, 2, 6, 7; fencing | Held. etcd's client lost two leases, without a violation |
| 3 | Recovery took 0 to 150 ms, at 3,000 a second, with one fault intermittent. Healthy p99 was 4.6 ms. Under slow syncs it settled at 21, over the 2x limit, because one second had 49 (cause unknown) |
| 4 | Held. In 19's scenario, 37% of commands failed, in stalls of seconds |
| 5; convergence | Held, but see 20 |

**Not checked:** the full size; long logs; moving slowness; freeing a stuck replica. Porcupine gave up on 10 keys, and one rollback was skipped.

20. **A replica cannot catch up if the data outgrew its reserve while it was away.** It keeps room for its own state, and a whole copy must fit beside its old chain.
    A follower with a chain of 4,154 MiB was down while the data grew from 1,900 to 2,700. Its disk had 6,936, the documented least (1805032).
    With no load, its copy filled the disk four times in 110 s, and it never served. The others had every write. A smaller case just fitted (1805031).

16 and 19 were [fixed](small-disks.md), and each has a test. **20 was not.** The "documented least" was a sentence written with the fix for 16, and it has been withdrawn:
the size to have is three times the data plus 14 GB, as before, and all three findings were on disks of about a third of that or less.

## Sixth round: a recorder that is kept

**No wrong answer, lost write, crash or stuck replica was found, at `046fcae` or before it. Promise 3 was not measured**, but the review that went with this audit found that
[a small delay now breaks it](test-changes.md#fifteenth-reading). The recorder and its checks are in [`conformance/audit`](../conformance/README.md#the-audit), and a short form runs in CI.
They were written from the documents before the server or the client was read. Large writes in the floods, a flood throughout, and pauses on top of other faults were added afterwards.

| Pass | Commits | Runs (seeds) | Calls | Result |
|---|---|---|--:|---|
| Control: before this round's fixes | `9e4ca84` | 1 (103) | 0.29 million | **Caught**: 163 stale answers, 6 violations of a lock, and 2 of Status from an empty state. Those printed of the first two kinds were transactions of only comparisons |
| First | `62ecef1` to `f86bdef` | 9 (101, 102, 104 to 110) | 2.5 million | Clean |
| After the last fixes ([data](data/audit-sixth.txt)) | `046fcae` | 8 (201 to 208) | 2.1 million | Clean |

No run was repeated or left out, but for two of the short form and a control that could not start for a flag's syntax. In each pass one run had the race detector and two had authentication off.
The checker also catches 14 forgeries of a real record.

Each run puts five replicas through twenty faults in random order: pauses from 10 ms to 6 s, of the leader, its successor, a follower or a majority; kills, of all five too; empty and old disks for one or two,
also when a frozen third has the only other copy; kills during a catch-up; one broken link, either way; partitions; forced changes of leader; and overload, by up to 10,000 callers on replicas that run a fifth of the time.
Both clients call every replica, a single one, or a relay. The figures below are the last pass's.

| Promise | Check | Result |
|---|---|---|
| 1. Durability | Each of 1.1 million acknowledged writes is in the history at its revision, and each replica's final copy is the history's | Held |
| 2, 4. Linearizable, whatever is slow or cut off | Every answer is the state at its revision, which is no older than any seen before the call. 28,586 were transactions of only comparisons | Held |
| 2. Exactly once | No value appears twice, and no delete lacks a cause, with retries by identity or by name through other clients. None of 575,000 calls refused for overload had an effect | Held |
| A command near the limit on cost runs once, or changes nothing | 734 writes that read over 5,000 keys were answered, and 69 commands refused | Held |
| A large range delete is atomic | 268 of over 4,096 keys, with reads, past reads, comparisons, writes and watches inside and outside the range | Held |
| 5. A replica catches up before it answers | After 136 restarts and 79 copies, among a churn of new names, no serializable read or Status was older than the restart | Held |
| 6. A renewed lease lasts | None of 1,597 was gone before a grant, renewal or TimeToLive had said | Held; but see 21 |
| 6. An abandoned lease expires, also in overload | The time in which the cluster was serving, beyond the TTL | Held: at most 1.1 s, and 3.4 s in the first pass |
| Locks and fencing | 3,866 guarded writes were each by the oldest contender, and 5,648 stale tokens were refused | Held |
| 7. Watches | 42 million events on 3,161 streams, with previous values, fragments and progress notices, are the history's, with no gap or repeat | Held; see 22 |
| A revoked permission holds at once | Writes, reads and comparisons after the revocation, by every way in | Held |
| The cluster recovers by itself | Every replica serves after every fault | Held: within 2.6 s, or 5.2 under the race detector |

21. **etcd's client lost 12 leases of 3 s**, ten around a 6 s pause of a follower and two in partitions. It goes on sending to such a replica, and the holders gave each renewal only 1 s.
    One more expired for a client that the record does not name. None had a renewal acknowledged in time, and no renewal by our client was told that its lease had gone.
22. **When every replica is killed, a watch by etcd's client through a relay can end** with "request timed out, possibly due to connection lost", where a direct one waits and resumes.
    It happened only with authentication on, and also at `9e4ca84`. The likely cause is the client's login for the new stream. That is within promise 7, and was not changed.

**Not checked:** promise 3 and every latency; promise 8, since etcd was not run beside it; promise 9 beyond floods and costly commands; the full size (runs averaged 600 to 4,000 calls a second, on tens of megabytes);
slow, full or corrupt disks and power cuts (the disks were in memory, so a kill lost nothing unsynced); packet loss; clocks; changes of membership, backups, `accept-risk` and `--trust-disk`; TLS and the JSON gateway;
the Lock and Election services; compaction, and watches from "now". "Does not vote" is seen only through its consequences. Lease renewals and lock waits are judged by their effects, and are not counted as calls.

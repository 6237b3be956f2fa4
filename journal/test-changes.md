# Changed tests, reviewed

A fault test that fails means that the system is fixed. If the test itself was wrong, it is replaced by one as strict, and
it is reviewed apart from the work that made the change. This is that check, of every commit up to `d7a8b01` that removed or altered a
line in a test, in `internal/harness/checker`, or in the simulator's or the lab's checks. "Planted" means that the reviewer put the bug in,
and saw the test fail.

## Made strict again

| Change | Was the old test wrong? | Was the new one as strict? | Now |
|---|---|---|---|
| `d8966e2`: the test of `Patience` waits for `waryHoneymoon` | **No.** After `3b44783`, a leader that went bad after a good second could sit out the whole back-off. | **No**: it was changed to fit. | `d7a8b01` had since fixed the system. The old check is back, beside checks of the back-off and of the long spell. Planted. |
| `6734907`: the shedding tests pause again and again | It held a rule that `46194e9` gave up on purpose ([detector.md](detector.md)). | Both can fail (planted: never shed, always shed). But **nothing bounded the new delay**: a replica that lost 100 ms a second shed after 4.7 to 5.4 s, though convicted after 34 ms. | **The system is fixed**: pauses that keep coming are lasting after 3 s. `sim.TestSlownessIsCaught` requires shedding within 4 s of each verdict, which failed before. Unit tests hold that hiccups do not shed. |
| `fc315fd`: catching up is judged by the furthest index applied | For votes, yes: they rest on the log, which a whole copy keeps. | **No**: it also excused serving and answering from an emptied store. | Those two have the old check again. The system passes it. |
| `fc315fd`: bit flips wait for the first leader | Yes: one damaged disk among empty ones looks like a lost majority, and waiting is right. | **No**: the case was left untested, and the wait undocumented. | `sim.TestDamageBeforeTheFoundingHealsOrAsksForAnOperator`, and a line in the guarantees. |
| `5f2d716`: `TestRequireLeader` allows 200 ms more | Outdated: replicas now keep a short election to themselves. Clients do learn 200 ms later. | **No**: an exact time became a range, which passed with no delay at all. | Exact again, at 1.2 s. Planted. |
| `5f2d716`: `TestNotices` expects no evidence with a verdict | Outdated: the client never read it, and a status still has it. | **No**: the check was dropped, not replaced, and the `.proto` still promised members. | It requires no members with a verdict, and members with their evidence after a new address. The comment is corrected. |
| `6b59ce9`: porcupine gets 1 s a key, not 2 | No reason was given. | **No**: a key that it gives up on fails nothing. | 2 s. |
| `96ab495`: Kubernetes' stored objects may have a self link | No: Kubernetes' own test checks it. | **No.** | Restored. |

## Accepted

| Change | Why |
|---|---|
| `234de12`, `ee9cc80`: the store's property test lets a later chunk be refused | The old test was wrong: a deletion can be forgotten in mid-copy, and going on would lose it (planted). `234de12` alone excused too much. `ee9cc80` demands an unseen, forgotten deletion, even of the first chunk, where the old test asked for no reason. Planted: a needless refusal. |
| `ed1c5ef`: known outages do not count against an abandoned lease | The grace is time *with a quorum*, and the old check counted time when no majority was running. Only that is subtracted, and only in the simulator. It had no test; now one holds it to the millisecond. It does excuse the time of restarts, so see the limit in [simulator.md](simulator.md). |
| `dca4d6d`: `watch.TestProgress` starts a revision later | The old test held etcd's behaviour, from which we [differ on purpose](etcd-compatibility.md). The new one holds both sides of the new boundary. Planted, each way. |
| `a227c08`: Kubernetes' `Get` runs alone | Its object has a lease of 1 s and its subtests are parallel, so a correct store fails it in a queue. The assertions are the same. |
| `96ab495`: etcd's missing previous values are filled in; Kubernetes gets a client with no endpoints | Only etcd's side is completed, from etcd's own data. The check of endpoints is still made, one by one, and its result is now asserted. |
| `118fb36`: the lab's majority outage cuts every link | Stricter: a partition into two sides left a majority working. |
| `418257b`: the lab renews leases in a lane of their own | More renewals are sent during a fault, and the checks are the same. |
| `38217c4`: the simulator's faults and fuzzing | Longer, with more kinds, and rare paths are required. Fuzzed runs forge 0, 10 or 100 messages, not always 100, but also alter real ones. Rare paths are required only from 400 seeds, which two cores do not reach by default. |
| `4190903`: `storage`'s random test | Stricter: an excuse was removed. |
| `9236f0b`: scripts are skipped under `-race` and `-short` | A simulation is one goroutine, and `scripts/test` runs them with neither. |
| `3b44783`, `d4a02fa`, `b30cc88`, `e04b5ba`, `f8f00b7`, `5f77023` | No check changed: debug lines ignored, status sampled more often, code moved, wording. |

## Second reading

The tests and the fix in the first table came from this review, in `fd30cff` and `a90a9a8`. The [audit](audit.md) then read them.
**Every edit is at least as strict as what it replaced**, and the edited tests passed.

- `TestRequireLeader` has an exact time for a range. `TestNotices`, Kubernetes' `checkStored` and `TestSlownessIsCaught` keep their conditions and add more.
  The last runs for 5 s after the verdict, so its check at 4 s is always reached. Porcupine has longer.
- The test of `Patience` has the original check after `honeymoon`, and keeps the later one after `waryHoneymoon`.
- The ledger's `requireCurrent` is the check from before `fc315fd`, and `applied` is never above `furthest`. It is weaker than its comment suggests:
  `applied` keeps its old value until a copy is whole, so an answer given in mid-copy is left to the history's checks, as it always was.
- Planted: `recurringAfter` at 30 s fails `TestOnlyPausesThatKeepComingAreLasting` and `TestSlownessIsCaught`. `lastingAfter` at 12 ms fails the
  former and `TestOnlySlownessThatGoesOnIsLasting`. The other edits were only read and run.

The audit also read `dccca94`, in which the lab syncs a volume after it removes the filler. Accepted: no check changes, and the filler's return was the lab's own doing.
The sync also saves what the replica has not yet synced at that instant, but nothing after it.

## Third reading

Another reviewer read every edit since `aa6703a`, up to `1bff5e7`, to a test, checker, script or planted bug that existed then, and the
edits to limits and workloads in the tests added since. The three replacements below are the reviewer's own, and pass; the [fourth reading](#fourth-reading) checks them.

| Change | Was the old test wrong? | Was the new one as strict? | Now |
|---|---|---|---|
| `e88a6ec`: in `TestEveryMemberIsReplacedUnderLoadUnnoticed` clients move only among voters | Yes: a request took 623 ms because its client kept trying spares that had never started. | **No**: clients knew the committed roster at once, and so never tried a removed member. | They know the founders for good, and other voters only from their own two replicas. The 500 ms, the load and the seed are the same. |
| `a854332`: the old-disk test gives each former member 1 s to hear of its removal | Yes: it looked 13 ms after the healing, and the news comes with the next probe (49 ms). | **No**: that allowed 2 s for one probe. | Both must know within one probe's interval and 10 ms of the healing. |
| `f2618cd`: a restarted replica's stance is looked at after 1 s, not 1.2 | No reason was given. The catch-up became slower, which is harder. | **No**: a healthy replica could have begun to shed just afterwards. | The stance must then hold for 3 s. |

| Accepted | Why |
|---|---|
| The ledger's majority, outages and lost disks go by the roster | The same while the members do not change. After a change, a majority of either of the last two rosters passes, for longer than it need. |
| The simulator keeps changes of members out of the history | They name no key, and the ledger checks them. |
| `no-deduplication.patch` moved | The same bug. All 13 planted bugs were caught at `c7ecd82`. |
| The lab takes a native client's "too many requests" for a refusal | Stricter: the checker then requires that the write never happens. |
| The lab does not send a command that is 10 s late; each part reads back its own share; its heap has no ballast | The command counts as failed; the shares cover every key; no check changed. |
| `surge` has larger values at a lower rate | It measures speed, and [overload.md](overload.md) has both runs. |
| The differential `TestAuth` has 2,000 steps, not 3,000 | It now keeps turning authentication back on, and requires as many refusals. |
| The differential test skips `HashKV` at the very revision compacted | Its author found that etcd repeats an older answer there; not checked again. |
| The secured tests keep stock clients, and repeat a call that a relay sent twice | They test permissions, and still require the refusal. |
| A missing browser no longer fails the operator's tests in CI | `scripts/test` fails there instead. |
| Calls once unimplemented, format numbers, signatures, `status`'s columns, the layers, the lab's fixture | They follow the code. No check was dropped. |

## Fourth reading

A further reviewer read the changes that only their authors had read. **Two workloads were made easier after they failed, and are not replacements.**

| Change | As strict? |
|---|---|
| `5113570`: `surge` has 8 KB values, not 1 KB | **No.** The old run missed (33,554 answered a second, 4.5 s to recover) and the workload was changed. The generator did stall, so that run judged nothing, but it was never repeated with several. The burst is now 84,000 commands a second, not 225,000, and refusing costs by the command. It is 2.4 times the best second, where the scenario says three. The third reading should not have accepted it. **A threefold surge of 1 KB writes has not been passed**; the most is 180,000 offered and 67,013 answered. |
| `85d5593`: several generators store the keys at 50 MB/s | **No.** No check or measured load changed, and a run should begin with healthy replicas. But the unpaced run found something real: a bulk load leaves two followers behind, and one more fault then cost 580,892 commands and 1,680 leases. The pace avoids that, and no run shows it cured. It applies to every run with several generators, so also to `machines` since then, not only to `fleet`. |
| `6fecf63`, `416f0bc`: the generator's heap | **For answers, yes**: no check, load or deadline changed. **For latency, it is kinder.** From 50,000 a second, on a large machine, the generator never collects, so figures leave out stalls of 60 ms or more, some of them for our client's own garbage. That is fair to the replicas, but a fall in p99 across these commits is not theirs. [The lab's page](../docs/internals/testing.md#the-lab) now says so. |
| `2a24faa`: simulated clients know the founders, and the voters that they are told of | **Yes**, as far as a right test can be. The original still fails, at 623 ms, when clients may try machines that were never members. Removed founders are tried again, and the limit, load and seed are the same. |
| `6ac6cdb`: former members hear of their removal within 60 ms | **Yes.** The original's 13 ms was shorter than a probe. It fails when given 30 ms. The bound would lapse if the old disk took over 60 ms to return, and it would then be the original check. |
| `2a24faa`: a restarted replica's stance holds for 3 s | **Not quite.** The hold is stricter. But `f2618cd` had also replaced the prompt restart with a slow one, and the verdict was no longer required at 1.2 s. The original was not wrong, and still passes. Both restarts now run, with both times and the hold. |

**`d3ea277`, the audit's fix to the relay, was incomplete.** It carries no call or watch over, but unlike a restart it keeps its clients' connections. Our client then went on dating
its writes by the old cluster's log, and each failed as "too old to be retried" while the new log was the shorter. The test only read, and the recorder's client had two relays.
The test now writes, and failed; the client now drops a connection whose cluster changes. Also, every relay test passed with the conditions for moving removed, so they now have a test (planted, three ways).
One risk stays: if most of a relay's configured addresses are given to an unrelated cluster, an election in its own is enough to move it there.

The reviewer wrote that change to the client and these additions to tests, which remove no check. The client's author has since read and accepted the former; the [sixth reading](#sixth-reading) has the additions.

## Put back

`surge` has its 1 KB values and rates again, and several generators store the keys unpaced. Both had been eased after a miss. **The system has not been fixed for either**, so both
misses stand: 4.3 to 4.5 s to recover from the surge, and two followers left behind by a bulk load. Figures for 8 KB values, and for `fleet` and `machines` from `85d5593` on, are from the easier versions.

`surge` has since been [met unchanged](baseline.md#faults-catch-up-and-overload-at-f67bb53), once the generator stopped stalling.

Since then `machines` and `fleet` have [run unpaced](fan-out.md), on machines chosen for their links, and left no follower behind. With spreading, half of the simulator's seeds
now turn it on, so those seeds run differently; its fuzzer skips the one field of a message that is not itself a message. No check changed.

## Fifth reading

The third round's audit read these once its own scenarios were fixed. **No load, limit, seed or check was made easier.** Two gaps in the tests are below.

| Change | As strict? |
|---|---|
| `98fcc84`, `7eeaa91`, `0c4ab00`, `118d478`: the generator's heap | **For answers and load, yes.** For latency it is kinder again, as in the fourth reading: `surge` now gets a quarter of a large machine, not 4 GiB, and so seldom if ever collects. A better result there is partly the generator's. One collection now falls between storing the keys and the load, which rests the replicas for that long. |
| `f67bb53`: the generator's goroutines end after the last command | **Yes.** The same commands are due, and each is still waited for and timed. |
| `e9b5ce4`: the transfer property lets the importer apply what came meanwhile | **Stricter.** It must first have the very index and hash of the moment that the export named. When nothing came meanwhile, the old checks run as they were. |
| `e9b5ce4`: `TestALargeFinalChunkUsesMemoryOrderedAhead` is gone | **Yes.** There is no large chunk now. Its successor bounds every part's size, and fails if the small state is sent in one. |
| `66d02c1`: half of the simulator's seeds may spread | **Yes, but thinner for the default.** The draw comes last, so no other setting of a seed changed, and four more paths must be reached. Of 600 seeds, 240 spread. With the draw removed, each of the other 76 paths was reached by as many seeds, to within 15%. |
| `66d02c1`: the fuzzer skips `holders` | **Yes.** It is not a message, and the leader only searches it. It is not fuzzed. |

**`surge` is what it was before `5113570`, and offers its 225,000 a second to the client library.** That is from reading, and from one run by its author, in which 220,000 a second ended within the burst and none failed as "not sent";
before `98fcc84`, 301,199 had. The replicas received 0.70 commands for each one due, since our client holds back. A write that is refused for load is not retried, whatever `retries` says, so there were only 666 retries. These commits did not change that.

**The export of the small state** was read for changes that are not set aside first, and none was found. A session changes only after `admit`, `giveUp` or `forget`, and a result leaves its queue only by `unlist`.
The leases are a copy, and the rest is encoded at the start. Twelve bugs were planted, and ten caught: each of those four hooks removed, the leases not copied, the sweep's bound off by one, the queue's order,
one part for all, the progress not compared, and a checkpoint dated at its last chunk. **Two were not:**

- A backup's summary taken at its last chunk, and not at the `Current` one, passes the tests of `node`, `snapshot` and `local`, and the command's tests of backups. Every backup of a busy cluster with many leases would then be refused
  as damaged. The code is right, and the audit's recorder catches the bug, but a test is wanted that saves under writes with a small state of several chunks. The [sixth reading](#sixth-reading) adds it.
- `takeSmallExport` without its comparison of cursors passes the store's tests of transfers. The progress's checksum nearly always does the same work.

**Spreading and the donor's trial** (`spread.go`, `gaps.go`, `trial.go`) were read for wrong entries, panics and waits without end, and none was found. A held append is only a delayed message, and every check of its sender is made on release.
A copy is known by its door's boot and number, with a CRC-32C behind that. Without the checksum, or without asking the leader for a gap, a test fails.

## Sixth reading

A review apart from the work concerned. The three tests added here remove no check, and have had no separate review.

**The audit's check of `TimeToLive` ([finding 11](audit.md#findings-of-the-third-round)): accepted, and a document was wrong.** The check was loosened by 500 ms after it fired.
Its first version and that run's report were not kept, so this is from the present check and its counters. The recorder was not run again.

- *What it found.* It already allowed a second for rounding. The rest is the tick after a renewal, which also counts time from before it. By its source, etcd would pass the old check,
  and our page on etcd said "the same". So "nothing promises otherwise" went too far. That page and the guarantees now give the difference.
- *Was it wrong?* As a check of promise 6, yes: no lease ended early, and a low answer only makes a holder renew or stop sooner. The 500 ms is not fitted to the runs (under 300 ms): it is the most that one tick can count.
- *Should the system change instead?* Reasoned, not built. Adding 500 ms to the answer would pass the old check, and mislead holders: two ticks applied after a read can be for time before it,
  so an answer needs the whole 1,000 ms of slack. Adding 500 ms to the slack as well would be safe, but every dead holder's lock would last that much longer. Neither is worth it.
- *As strict?* About early expiry, stricter: a lease that is missing before its time still fails with no allowance, and the last 20 ms are now probed. About low answers, it is 500 ms looser.
  **Neither version checked that a lease lasts as long as the answer says**, which is the direction that can hurt; they only compare it with the granted TTL and another replica's answers.
  `store.TestALeaseLastsAsLongAsTimeToLiveSays` now holds both directions in logged time. Planted: an answer 500 ms higher, one 100 ms lower, and 100 ms less slack. No fault run checks it.

**A backup's summary taken at its last chunk** is now caught by `TestABackupRestoresThoughWritesGoOnAmongItsLastChunks`, five times of five. It writes between the messages of a backup with 4 MB of kept results,
and fails unless a write fell early among them. The same mistake in a checkpoint was planted again: `sim.TestSeeds` caught it in 7 of 50 seeds, and `TestSeedsWithChangingMembers` in 9 of 49.

**The additions to the relay's tests in `5916d22`: accepted.** They only add checks. Without the client's fix, the new write failed three times of three. Planted and caught: moving for half of the endpoints,
with a leader, with a slow one, and never moving. **Two were not caught**: counting voters that the relay only found, and counting strangers of different clusters together. `TestOnlyConfiguredEndpointsInOneClusterMoveARelay` catches both.
These tests set the relay's best grade by hand, which hides one case, found by reading: a voter with no leader outranks a slow one that has a leader, so the relay then takes its cluster for leaderless.
That slightly widens the risk in the fourth reading, and still needs most of the configured addresses to be in one other cluster.

## Seventh reading

A review apart from the work concerned. Of 23 bugs planted, 19 were caught. The two tests added here remove no check, and have had no separate review.

| Change | As strict? | Planted |
|---|---|---|
| `44e2b48`, `e714039`: the sixth reading's three tests | **Accepted.** They only add checks. | All seven were caught: the summary taken at the last chunk, three wrong answers from `TimeToLive`, less slack, and two ways of miscounting strangers. |
| `a14db54`: the relay's table gives links, not a best grade | **Yes.** The five old cases keep their grades and results, and the sixth fails with the old code. | Seven of eight. Asking only the voters that were found passed, since the table has no others: `TestOneConfiguredEndpointWithALeaderKeepsARelay` catches it. |
| `c884b47`: the test of modest clients has 200 of them, where `035910a`'s had 20 | **Stricter about when refusals begin and end, but not about who is spared**: with 20 clients it fails. It follows the rule, which is narrower than the one that lost. No test from before those two commits changed. | Five of eight. Nothing required a greedy client to be refused before the door is swamped: `TestAGreedyClientIsRefusedBeforeTheDoorIsSwamped` does. Still not caught: a `swampFactor` of 16, and calling a client modest up to the whole capacity. |

**The relay's change** was read for harm, and none was found. A slow voter keeps a relay even if it knows of no leader, as it did before, but only while the verdict lasts.

**Admission at `c884b47`** was read, not run under load. In the same state it allows whatever it did before `035910a`. Renewals pass it by, `DoorBytes` is checked first, and a relay's clients count singly. Its limits:

- A modest client holds an eighth of the capacity at most. So nothing changes for a door with eight clients or fewer, and it takes 64 to fill one to the swamping point.
- Refusals do not prolong the swamped state. A lasting overload by many small clients should therefore swing between one tolerable wait and eight.
- A tolerable wait grows with the network's delay, and so do those eight: about 0.85 s at 20 ms a round trip.
- A stall within an overload leaves next to no capacity, so modest clients are then refused as before, for `overloadLingers` at least.

## Eighth reading

A review apart from the work concerned. Of 12 bugs planted, 8 were caught, and one more is now.

| Change | As strict? | Planted |
|---|---|---|
| `7729189`: `TestAGreedyClientIsRefusedBeforeTheDoorIsSwamped` | **Accepted.** It only adds a check. | Two of three: sparing the greedy client, and refusing the modest one. It still passes if a client is modest up to the whole capacity. |
| `7729189`: `TestOneConfiguredEndpointWithALeaderKeepsARelay` | **Accepted**, likewise. | All three: asking only the voters found, only the first, and only slow ones. |
| `9794db4`: `TestADenialThatCannotBeKeptIsNotGiven` | **Accepted**, likewise. | Three of five: the old denial, "it was applied", and a limit one higher. Not caught: half the limit, and an unknown outcome for a stranger that already has a session. Both only withhold a denial. |
| `0ec1871`: the simulator's check of "applied, but the result is no longer kept", [corrected after it fired](simulator.md#where-the-test-was-wrong) | **It was wrong, but its replacement was looser.** Now tightened. | One, missed. |

**The simulator's check.** The first version was never committed, so it was rebuilt from its description: the user must have been deleted. In 120 seeds that would have fired twice,
each time on a true answer to a certificate whose user had yet to be added. The replacement asked only that some policy deny the caller, which also excuses a user who exists and has merely lost a right.
A store planted to withhold such a user's result passed it on all 120 seeds, and would have failed the first version. The check now requires a certificate that named no user under some policy that the request could have met.
That catches the planted bug at seed 19, and passes seeds 1 to 400. It allows nothing that the replacement refused, and has had no separate review.

## Ninth reading

A review apart from the work concerned. No bugs were planted. `sim.TestSeedsWithUsers` was run once, and passed; the recorder was read with its reports, and not run again.

**The simulator's check as tightened in `0f7b6d9`: accepted.**

- *Was the first version wrong?* Yes, going by its description. The write had run, so a denial would break promise 2, and a certificate that names no user may not have the result.
- *As strict?* Stricter than `0ec1871`'s: a missing user is always denied, so it excuses nothing new. Beyond the first version it excuses only a user who has yet to be added.
  It no longer excuses a token, or a user who was added again before the request began. That the write did run is still checked only for puts.

**The recorder's check ([finding 15](audit.md#findings-of-the-fourth-round)): accepted.** The old version was not kept, so this is from the present one and the trial's report.

- *Was it wrong?* Yes. `api/errors.go` and promise 2 both say that `ErrResultDropped` means the write ran. The one write reported was a certificate user's, got that answer, and is in the history.
- *As strict?* Yes, about whether the write ran. It must now be in the history, once and in order, where the old check would have passed a false "it was applied". Other errors are judged as before.
  Both control runs caught an invented claim, though it was put straight into the checker's list. The recorder does not ask whether the result *had* to be withheld: for these loads, only the simulator does.

**The documents are narrower than the behaviour.** The comment on `ErrResultDropped` gives only a result's size as the cause, and [security.md](../docs/security.md) adds only a deleted user.
Neither mentions a user who has yet to be added. The answer is true in that case too, but they should say so.

## Tenth reading

Of the changes from `9636eab` to `b4fffca`, reviewed apart from the work on them. No way to lose data was found: a base is synced, and its name too, before the old chain is touched,
and a segment is retired durably before it is shrunk. For a way to stay full, see [finding 16](audit.md#findings-of-the-fifth-round).

| Change | As strict? | Planted |
|---|---|---|
| `TestBaseReplacesTheChain` sweeps before it measures | **Accepted.** Freeing is now meant to come later, and the sizes must still be equal. | It caught all three: sweeping nothing, leaving a file, and sweeping the new base. `TestACrashWhileSweepingLeavesTheNewChain` caught a base whose name is not synced. |
| `sim/process.go` sweeps, and rests on a slow disk | **Accepted.** No check, limit or seed changed. | None. It was read, and not run. |

Three gaps remain, found by reading.

- The old test showed that a commit frees the old chain. Now `node`'s writer must call `Sweep`, and no test seems to check that it does.
- That writer sweeps only after 20 ms without a chunk, so a busy checkpoint puts it off, at worst until the next base or failure. The simulator sweeps regardless, and has its own rule for rests.
- The files in `checkpoint`'s tests are smaller than one step, so none crashes with a file half freed. The audit's recorder did, without harm.

## Eleventh reading

Each was reviewed apart from the work on the code and the test, by reading only.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| `relay.TestAlikeWatchesAreMerged` waits until every replica has applied the compaction. On a starved machine, a watch from before it had got seven true events | Yes: a watch is only as far along as its replica. That this was the cause is inferred | **Accepted.** The assertion is unchanged |
| `sim.TestTheChainLeavesRoomForABase`, while it was being written. At `0e7de42` it could not fail, as its values were half the size intended. With that mended, its smallest disk filled on the fixed code too, and the disks were then sized from 2 MiB of data | Yes: the load added keys, so two copies of the data left 99 KB for a log that needs 262 | **Accepted.** It fails without the fix on two disks of three. The reader asked that the data be at least 7/8 of that size; it is 4,545 bytes short of that, so the test asks 5/6 |

## Twelfth reading

Each was reviewed apart from the work on the code and the test, by reading only.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| The reference etcd of `differential.TestGateway` tries another port if its own was taken before it could listen | Yes: it failed before Steadyhand had started | Yes |
| **Not kept:** `tools.TestEtcdctlReplacesAMember` asking again after "unhealthy cluster"; or first waiting for `status` to succeed | Probably: that refusal is documented when a replica is out of touch | No, neither. The second also still failed, once in eight |

That test is unchanged, and **failed two runs of six on a host that was stalling**. In those two and the one above, a replica was judged slow, by 79 to 466 ms. Only the longest is past the 300 ms that puts one out of touch,
so the others are not explained. [absent-voters.md](absent-voters.md) has since explained them, and the system was changed.

## Thirteenth reading

Of every change to an existing test or checker from `9e4ca84` to `416e032`, in a review apart from the work concerned.
**No limit, timing, workload or seed was found changed to make a failing test pass. Four checks were weaker, and are restored.**
The restorations and the new tests remove no check, and have had no separate review.

| Weaker | How | Now |
|---|---|---|
| `TestTransferEndsWithTheExportersState` | It lost an excuse, which is stricter. But it had required a cursor to be overtaken by a forgotten deletion, and a `Rewind` now passed for one. Four in five of its sweeps were rewinds. | It requires each kind. |
| The simulator's faults that strike just after a vote | They did not see a vote that went by a detour. | They do. |
| Python's watches | Every one named a revision, so none began from the present as the old one did. | The old one is back beside them. |
| `robustness`: 100 revisions before and after the fault, for etcd's 100 calls a second | It adds traffic after the fault, but a cluster that crawls passes, and its calls hardly overlap. | `-full` demands etcd's rate too; four of its runs were made, and passed. The everyday runs still do not, since they must pass on a busy machine. |

| Accepted | Why |
|---|---|
| "Bounded queues" has a limit for renewals and one for other calls | The total is higher by design, and the memory budget counts it. Each limit is now the replica's own, where other calls had a quarter to spare. Planted: no limit on renewals, caught at seed 52. |
| The ledger unwraps detours | Otherwise those messages would escape its checks. Each is checked once, as its writer's. |
| `TestHeldMarkersLetASlowExportFinish` is removed | So is the holding of markers. `TestATransferConvergesHoweverFewDeletionsAreRemembered` demands more: no refusal at all, and the right state. |
| Jobs in the random load | The draw comes last, so no other setting of a seed changed. It is thinner for the contended keys, by 27% on average in the simulator and 9% in the lab. |
| "empty txn" is a linearizable read; so is the differential test's `mayBeStale` | Stricter: the old case held a stale read. |
| `TestStatusReportsTroubleOnlyWhenItCannotAnswer` | A replica that has not caught up now refuses, and must say why. The old check of the reasons is kept, for one with no leader. |
| `seed_test.go` | Stricter: the rare paths are required on any machine, there are two more, and one follows a reworded log line. Fresh seeds are extra. At `416e032`, 400 seeds with changing members missed a rare path; `8fca080` added a fault to reach it, and kept the demand. |
| `accept-risk` and lineages | No earlier test changed but for types. The script `later-era-ends-trust` gained a step, because lineages had left it unable to fail. |
| `robustness` reads its proxies' errors | The proxy was wrong: it stopped accepting for good, which no fault asks for. etcd is run in the same way, and a test holds it. |
| A negative quota's message, `ErrNotEmpty`, the oldest format's sample, frames, strict decoding, the lab's final reads | The same conditions, or more. |

**The new mechanisms were then attacked.**

- *The voter's warning* had a gap that lost a committed write. It is [fixed](scripted-tests.md#the-bug-a-campaign-that-a-unanimous-election-did-not-end).
- *The sweep* held. `TestACopyAndItsCheckpointsAgreeWithTheLog` changes donors with every chunk, gives up copies half swept, and recovers from the checkpoints of each.
- *Lineages* lost a write too. At a restored cluster's first election, any message with another history excused its sender, even one from a run that had ended.
  `TestALateMessageFromAWrongRestoreExcusesNoVoter` read the backup's value after an acknowledged write, with one disk lost. It now takes an answer to a recent probe.
  **Not fixed:** that story ends by waiting for an operator, because a member that has voted but has no entry yet counts as newly restored.
- *Detours and the deadlines of copies* were only read, and nothing was found. But both bugs above need a dead run's message, which a paused intermediary can deliver at any later time.
  A replica still takes any report with another boot number for the newest.

## Fourteenth reading

Of every change to an existing test or checker from `416e032` to `d2988dd`, and of later edits to the tests added meanwhile, in a review apart
from the work concerned. **Five checks were weaker, and are restored. In two, a limit or a workload had been eased.** The system passes all five.
The restorations and the new tests have had no separate review.

| Weaker | How | Now |
|---|---|---|
| `FuzzCost`, in `73a26d4` | A huge page's fault was taken for a finding, so **every write got 20 ms more**, on a least limit of 4. | The first limit, with huge pages off. Two minutes found nothing. |
| `TestTheSmallestBudgetIsACeiling`, in `780cd25` | It waited for a deletion to leave the quota, so **nothing was written meanwhile**. | It fills the state at once, and again after the wait. |
| The store's model | Any excess of history was excused while any deletion was unsettled. | Only while the history is empty, or begins with such a deletion. |
| The watch property | All streams were resumed before any was checked, so a full one could have held up the others unseen. | That is so only when memory is short. |
| `TestAnEmptyMemberNeverCopiesFromAnAbandonedOne` | Its story was replaced, in the commit that deleted the rule for it. | The old story is back beside the new. |

| Accepted | Why |
|---|---|
| The removal that opens a tenth of the seeds with changing members | It shifts those seeds' faults, but hides nothing: without it 400 seeds break no promise, and only miss that refusal. |
| `TestEveryPingIsAnswered`, for the test of the bandwidth probe | The old test held what RFC 9113 forbids. [http2-limits.md](http2-limits.md) has the price. |
| `TestAClientThatTakesNothingCostsLittle` | The limit on a connection is gone. The bound is the same, under twice the limit, and is counted from the streams. |
| Strangers send 3 MiB in at least 100 ms, not 8 in a second | Given the second that they may save up, that is a lower rate. Sending 8 must now end the connection. |
| `security_test.go` asks for the status as root | Guests are now refused it, which is checked. |
| Seven ported planted bugs | The same bugs, and each was caught again. |
| `f7ba86c` and `7bbe3ee`; the ledger; the simulator's hardware | They only add checks, or change nothing unless asked. |
| 60,000 keys for 100,000, in benchmarks and the budget's test | They follow the default, which [was lowered](range-deletion.md). A lease with more keys used to be allowed. |

The four fixes to consensus (`a7827c0`, `52fdfff`, `b2db577`, `3daa3eb`) were read, and nothing was found.

**The new limits were then tried together.**

- *A deletion's values are charged to the history when it is settled*, and so counted as newly written. After a deletion larger than the history, a read of the present
  and a watch in the middle of it ended as compacted. Both are fixed. **Not fixed:** that charge still trims the seconds of history between the deletion and its settling.
- *Large writes from etcd's client* were refused when the door was full, as at `9e4ca84`: at a budget of 1 GiB, 66 of 100 puts of 1 MB, sent ten at a time. They now wait, and none fails.
  **Not fixed:** of a hundred at once on one connection, 49 find no room to be read (92 failed before). That would take a small HTTP/2 window, extended as there is room.
- *Old logs.* 200 random logs and 2,087 exports were made by `9e4ca84`, with users, lent sessions and drawn lease IDs. Replayed from the start and from each export,
  they gave the same hashes and results, but for the wording of errors. That program is not kept.
- `sim.TestSeedsWithRanges` now watches the deleted ranges, moves records, and defers commands among hedges and retries. 1,500 seeds found nothing.
  Planted and caught: a watcher that does not wait for a deletion's markers, and a deferred command that runs.

## Fifteenth reading

Of every change to an existing test or checker from `3daa3f3` to `cfc546f`, as part of [the sixth audit](audit.md).
**One deleted test stood for a part of promise 3 that the system no longer keeps, and one workload was eased by moving its hard part to a test that is skipped.**
Neither is put right. Five other checks were weaker, and are restored; the system passes them. The restorations have had no separate review.

| Not as strict, and open | |
|---|---|
| The tests of the floor went with the rule, in `c6aaac3` | They were not wrong. In the simulator, 0.75 or 1 ms each way on the leader's links now leaves p99 at 2.1 or 2.4 times its healthy 2.7 ms after 5 s. At `3daa3f3` the leader was replaced, and it was 1.1 times. From 1.25 ms it still is, which `TestADelayJustBeyondTheMarginIsLeftBehind` now holds. [The guarantees](../docs/guarantees.md#3-a-slow-minority) state the exception. |
| The scenarios prepare their keys at the load's own rate of writes, since `f4468bd` | The faster preparation nearly filled a virtual machine's link. That step is now `TestLinksThatAreAllNarrow`, which fails in part and is skipped, as are `TestNoisyVMs` and `TestABacklogDoesNotFloodTheLeadersLink`. So nothing that runs in CI shows that a full link costs no needless change of leader. |

| Weaker | How | Now |
|---|---|---|
| The floor's other cases | That distance alone draws no verdict is still meant, and was no longer tested. | `TestDistanceIsNoFault` has all four. |
| `TestOnlySlownessThatGoesOnIsLasting` | Its short spell went from 60 to 120 ms, because 60 no longer draws a verdict. No promise needs one, and 120 is the harder case for "not lasting". But 60 was left untested. | `TestAMomentsSlownessIsNeverLasting` has it, without requiring a verdict. |
| `TestAnHeirThatFreezesCostsOneShortPause` | The old test was wrong: its p99 failed on 6 seeds of 40, both at `3daa3f3` and afterwards, with 68 and 69 late requests in all. The new one is stricter for most requests, but those sent to the heir in the first 35 ms had no limit. | They get one retry's wait more. |
| `TestAFloodOfRenewalsPutsOffExpiryOnlySoLong`, in `7c208c7` | The old flood no longer delays expiry, so the test failed before it reached its limit. The new one loses every renewal, and so has no flood that is being served. | A flood of four times the old one runs beside it, with the same limits. |
| The busy fleet in `routing`'s scenarios, in `628df76` | It went from eight clients to four, and the journal's figures are for eight. | Both run. |

| Accepted | Why |
|---|---|
| `TestALeaderThatPausesIsReplacedAtAnyLoad` | One case is reversed. It had required that a leader which loses 60 ms in every 100 keep its place during a surge, against promise 3. That load alone changes no leader is held by `TestAFaultAtPeak` and `TestLoadThatCreepsPastSaturation`, which run; but see narrow links, above. |
| The tests of `Patience` | Package `failover` tests the back-off and its end, and the simulator a fault that moves and a spent budget. `TestLeaderChangesAreBounded` is unchanged. |
| The simulator's measurement of the detector | It judged nothing. |
| `native` no longer withholds verdicts on a majority | `health.TestOnlyAMajorityConvictsAndOnlyAMinorityIsConvicted` holds that there are none. |
| `TestSlowDisksOpenTheWindow`; the script `entries-applied-from-the-tail`; the lab's healthy p99 | Stricter: 1 s for 3, three times the writes, and a further limit. |
| The lab's `creep` and `creep-quota` rise in half the time, and to less | The generator had stalled, and the limits are the same. They still require twice saturation. A faster creep is nearer to a surge, so it shows less about a slow one. |
| The simulated client's patience and throttle; four ported planted bugs; signatures; layers | They follow the code. The planted bugs were only read. |
| The restorations in `5c3f268` and `0be63da` | Each has the earlier condition and removes none. The three in `5c3f268` were run; the fuzzer was only read. |

**Submitting a large write again (`etcdapi/resubmit.go`) cannot apply it twice, as far as reading shows.** It follows only a refusal with a time to stay away. A replica gives that before it takes the call, and a relay
turns any refusal into an unknown outcome once an earlier copy may have run. Planted and caught: submitting again after an unknown outcome. The audit's floods include such writes, directly and through a relay, and none was applied twice.

**The restorations in `dfdae1f` and `ecb7cb6` were reviewed in turn,** with planted bugs. They eased nothing, and the review asked for three things.
The frozen heir's test no longer bounded the share of late requests, so `TestAnHeirThatFreezesDelaysUnderOneRequestInAHundred` does. The flood of 400 renewals
passed without the cap that it tests, so one of 600 runs too. The delay that draws no verdict is about 2.4 ms and not 2, which is [still open](who-leads.md#what-is-still-wrong).

## With the rules for links

These came with [links.md](links.md), and were reviewed in [the sixteenth reading](#sixteenth-reading). They close both rows of "Not as strict, and open" above, except for `TestNoisyVMs`.

| Test | Change |
|---|---|
| `TestADelayJustBeyondTheMarginIsLeftBehind` | It is now one case of `TestAMildDelayIsLeftBehind`, which adds 0.75, 1 and 1.1 ms, and looks again after 30 s. |
| `TestALateReplicaIsBusyOnlyIfItHasItsPeersCapacity` | Its disks take 4 ms, where they took 1. One case requires that replies which go from 1 to 3 ms draw no verdict. With 1 ms syncs that doubles a write, and is now rightly a fault. |
| The scenarios' preparation of keys | It is as fast as before `f4468bd` again. |
| `TestLinksThatAreAllNarrow`, `TestABacklogDoesNotFloodTheLeadersLink` | Neither is skipped. The second now also allows only one change of leader. |
| The simulator's count of `follower beyond the leader's tail` | It now includes laggards, so it no longer shows by itself that the first case was reached. `state copied` still does. |

## With declined hedges

These came with [late-seconds.md](late-seconds.md), and were reviewed in the same reading.

| Test | Change |
|---|---|
| `TestUnreadInputIsNotSilence` | It routes the call once more, since a ping now comes before the dial. The dial is due at the same time as before. |
| `TestAVerdictWaitsForAFrameThatIsSentAnyway` | The verdict that must be passed on is against a processor. One against a disk stands beside it, and must not be. |
| The fleet in `routing`, and the simulator's clients and connections | They answer pings, and the simulator's replicas decline hedges, as real ones do. The fleet's do not decline. |

## Sixteenth reading

Of every change to an existing test, harness, model or generator from `ec18212` to `dc8698b`, apart from the work concerned.
**Two checks were weaker, and three planted bugs had stopped working. All five are restored, and the system passes.** The restorations remove no check, as [a later reading](#a-second-reader-for-what-had-none) confirmed.

| Weaker | How | Now |
|---|---|---|
| The count of `follower beyond the leader's tail` | Laggards alone could satisfy it. | It needs the follower's log to end before the tail. The other case has its own count, which is required too. Of 400 seeds, 204 and 269 reach them. |
| `TestALateReplicaIsBusyOnlyIfItHasItsPeersCapacity` | One case needed slower disks, and all got them. | Every other case runs with both. |
| The planted bug `script-storage-acknowledged-before-sync` | It still applied, but no longer reached acknowledgements, and **was not caught**. | Ported, and caught. |
| `ack-before-fsync` and `script-repeats-are-dropped` | The first applied and did not compile. The second did not apply. | Ported, and caught. |

| Accepted | Why |
|---|---|
| `TestAMildDelayIsLeftBehind`; the preparation of keys; the three tests that were skipped | Stricter. The old case is among the new ones, and `TestNoisyVMs` runs with its old limits. |
| `TestUnreadInputIsNotSilence`, `TestAVerdictWaitsForAFrameThatIsSentAnyway` | They follow intended changes, with the same assertions. The first has never bounded when the dial comes. |
| The simulator's pings, declined hedges, harmless verdicts, throttle and gauge of the link | Each follows the real code, and no limit moved. |
| The lab's generator no longer collects just before a run, unless its heap is to last the whole run | No limit moved. But its collections fall at other times, so figures from before and after differ in the generator as well as the server. |
| The attacks' printing of evidence; the target `Same`; signatures; layers | They judge nothing, or follow the code. |

**The changes to consensus were read too, and no breach of safety was found.** Scripts with a laggard in a unanimous election, and after `accept-risk`, recovered; they are not kept.
The scripts have no `--trust-disk`, so that was only read and simulated. `early-acknowledgement` is new, and every script now fails if a replica acknowledges an entry that is not synced.

**Not fixed.** Each costs time, and no answer.

- *The early acknowledgement does not help after a rejection in the same term.* The leader's `Match` is by then beyond `syncedCommit`, so Raft ignores it and goes on probing.
  With a hung disk and one lost append, a follower applied only what the probes brought. Repeating the last true acknowledgement should end that, but needs a trial with a follower that has no room.
- *Nor does it help if it is for the very index at which the probe began.* The leader's next append then begins there too, and is dropped as a repeat, for up to 80 ms. This was seen only with the planted bug,
  but needs no more than a follower whose synced commit index is the end of the new leader's log.
- *One client can make a quiet replica decline everybody's hedges.* The gate goes by one call until that or a later one is answered, and a declined hedge is never timed. In a test of the gate alone,
  calls of 100 ms, one after another, had it decline every hedge that had waited as long, for a minute. Logins and deferred calls can be that slow. It takes a replica with no other calls of that class, and a first replica that is still heard.
  A ping, or a false `waited_us`, costs nothing unbounded: notices replace each other, declines count as unsent bytes, and neither changes the gate.

## With noisy machines

These came with [noisy-machines.md](noisy-machines.md), and were reviewed in [a later reading](#a-second-reader-for-what-had-none). No expectation was eased.

| Test | Change |
|---|---|
| `TestNoisyVMs` | It is no longer skipped. |
| The tests of `SilenceLimit`, `TestTheBudgetRecovers`, `TestALateReplicaIsBusyOnlyIfItHasItsPeersCapacity` | They follow new signatures. In the last, machines with a quota now have eight cores, and there are three more cases. |
| The simulator's client | Like the real one, it does not throttle on a slow replica's refusal. |
| The lab's generator | It does not collect just before the load, unless its heap is meant to last the whole run. |

## A removed member's damaged folder

Seed 168 of `sim.TestSeedsWithChangingMembers` came to flip bits in the identity file and every log header of a replica that had been removed, which then rightly refused its folder.
The simulator now allows that one refusal, of a machine that is no member and has had a bit flipped. An independent check judged this a narrow loosening, and acceptable.

## With B954

The first six were checked apart from the work that made them. [B954](bugs/b954-blind-tests.md) has the measurements, and the successors of the tests that had vanished.

| Change | Judgment |
|---|---|
| The lab's hasty attempts cancel; the sweep of renewals in stalls is back | Stricter. |
| The tools' tests excuse a bounce after a change of stance | **Hardly stricter**, since most clusters change it as they start. Mended. |
| Restart records are on, and some tests turn them off | Those tests are as they were. **Others lost their reboots.** Mended. |
| The roll is from the real last release | Stricter, but **the rise from version 1 was lost**. `TestWhatAnOlderProgramStoredOpensWhole` has it now. Without the commit the roll is skipped, which `scripts/test` says, and does not fail for. |
| `TestNoRestoreRepeatsARevision` expects a bump beyond the clock to be refused | The old test was wrong, since such a bump let a later restore begin lower (B904). Every restore is still held to rise, and an exact bump is checked. |
| `TestRelaysAreJudgedAndForgotten` expects a silent relay to go | The old test held B952. The new one holds both sides of the limit, to the nanosecond. |
| `PowerOff` and `Wipe` take the record; the audit and the killing of all run twice; the roll requires resent counters | A later, independent reading found them as strict. |
| The tests that required B917, B1051, B215, B241, B372 or the sole founder's ten seconds now forbid them; the hedged write's error is a refused token | The same reading found them as strict. |
| The clients of `TestEveryMemberIsReplacedUnderLoadUnnoticed` forget removed members, as the real client does | Changed after a failure. That reading judged it **slightly easier**. Its limit, load and seed are the same. |
| The new test of floods on short disks gives the smallest six minutes, and one cell of the new sweep became an expected failure (B1041) | Both were **eased after they failed**. An independent review found that 144 seeds of the first now need no wait, so its 5 s are back. The second is a real miss, of 5.7 s, whose cause is assumed. |
| The second call of `TestAWaiterThatCannotHearItsCallerDoesNotJoinAgain` has an echo | On a busy machine it once never wrote, probably since a call that is held up and has no echo rightly does not (B1062). It only sets the scene, and the assertion is the same. As strict, by [a later reading](#a-second-reader-for-what-had-none). |
| The narrow cell of the sweep is held to the promise again, and its expected failure is gone | Stricter. A change of timing hid its miss. |
| The old cases of B124 and B126 are now two tests that allow 10 failures of 40, where all 40 failed | An independent reading found that **looser than the documented 1%**. New expected failures stage what is left. |
| Tests of stepping aside show a login first, or a marked token; one waits a second for the lobby's count | The same reading found them **narrower or slightly looser**. They follow [the new rule](fewer-guesses.md). It did not check the test that replaced those of sparing large requests. |
| B1024's test waits a second before it accepts the risk | Two readings found it stricter than the expected failure, but it skips the 250 ms before the notice. |
| B1032's test runs in a control group; `TestASmallStateOfAnySizeCanBeReadBack` lost its padding; unread ranges in package `watch` get distinct events | An independent reading found the first stronger where it is not skipped, and the last as strict. The second no longer has a gigabyte to read. |
| `TestALimitThatIsNoLongerSharedKeepsNoLeader` got **another workload after it failed** | The first is B1152's expected failure. An independent check found the second sharper: without the repeated tests of links it fails on four seeds of four, and the first on none. The first passes again, and is back beside it. |

## Since `e33ab5f9`

All were read apart from the work that made them.

| Change | Judgment |
|---|---|
| The expected failures of B85, B435 and B1044 became easier tests | **Looser.** They are back as they were. |
| `TestOversizedResponsesStayWithinTheBudget` did not change, but its ranges exceeded the largest response | **It proved nothing**, since every read was refused at once. It now finds the largest that are served, 247 MiB and 106 as JSON, and fails if none is. Six runs peaked at 904 to 928 MiB of 1,024. |
| Once any copy has gone lean, every machine may start with a hollow history | **Looser.** The excuse is gone, with the fix of B1135 that needed it. |
| Four planted bugs also remove a newer rule, which would hide them | All are caught. But for two, **no script noticed the loss of the first rule alone**. `replica/loneguards_test.go` now does. The third fails `lapsed-risk-late-vote`. `resume-without-rejoin-floor` was not tried alone. |
| `replica/twins_test.go` moved to the simulator | Stricter, but **the plain case was lost**. `TestARunIsOustedOnceASecondIsLetIn` is back. |
| Renewals past a cut-off member, with users off, rest and have no deadline | **Looser**, and the old test often fails. But it asked for each stream's peer, which stops gRPC from repeating a refused stream. `TestHastyRenewals...` has its six attempts and asks afterwards. It passed 30 times of 30. |
| B129's sum leaves out the loans | **Looser**, by design, and nothing tested when they are recalled. `TestLoansAreRecalledOnlyWhileTheHeapIsCrowded` does. No test shows a recall in a real process. |
| A connection may have a relay keep thousands of receipts, and not one | **Looser**, as B1064's fix needs. It is still bounded, and the test now also requires room for another connection. |
| The put through a gRPC proxy has two minutes | **Looser.** Its 20 s are back. |
| Waiting strangers are tested on real sockets | The old test fails, since it hands over 64 KiB at once, which a stranger's socket no longer does. The bound for 100 is the same, but it now grows with their number. |
| B67's test has real replicas | The old one asked for one particular fix. The new one is stricter. |
| The tests of B951, B1103, B1105 and B1120 were rewritten as their bugs were fixed | Each old test passed on the fixed code, when made to require success. The expected failures of B1033 and B1135 are back as they were. |
| B1087's test requires "auth store is old"; the other expected failures became assertions; one script's candidate is of the last release | As strict, by reading. B264, B1040, B1041, B1164 and B1165 keep an expected failure for what is left. |
| In the poll's test, replicas that do not serve name no ancestry, so a restored cluster beside them is chosen later | The old notices were wrong, since only a replica that serves names one. It is stricter about strangers. By reading. |
| The script `leader-mistakes-follower-for-laggard` runs without footings | They drop its late message, so it had stopped catching its planted bug. Its expectations are the same, and it catches that again. |
| The same, checked independently | **As strict.** Its commands and expectations are those of `cae2f07e`, whose messages it now has. With the planted bug it waits in vain, and without it passes on 30 other script seeds. The rule that it holds reads no footing. |

## Since `a3712bb4`

All were read apart from the work that made them. No script or planted bug was changed or removed.

| Change | Judgment |
|---|---|
| Three tests of the lobby have a client that cannot miss its glimpse (B1382) | **Looser.** All three passed when the lobby gave glimpses of no length. `TestAGuestHasTimeToSendItsCallsInAGlimpse` now fails then, in simulated time. That gRPC needs under 2 ms depends on the machine, and no test holds it. |
| A poll with one failed endpoint and one silent may take a second (B1405) | **Looser** in time, as the fix needs: the old case required the haste that chose a stranger. Two new cases require no wait if the failed one is advertised, or the other two agree. |
| Clients with one attempt reach every endpoint before they log in | **Narrower.** The old test failed by a real case of B126, which that bug's row now names. No test stages that case. The assertions are the same. |
| The test of guesses allows 30 runs of bcrypt, if that is over 20 s | **Its limit grew after it failed,** to about 60 s under the race detector. It still fails if the relay drops no login, for both clients, with the detector and without. |
| Six of the store's property tests draw up to eight rounds | As strict. A failure in any round stands, and a pass still needs every kind of case. They would be slower to notice that a kind has become rare. |
| Two tests of starved replicas wait up to a second for the lobby's count | They allow a brief absence, which a glimpse rightly causes. They still require exactly one guest, and the lone client's put. |
| Fixtures take their settings before they serve (B1380); two tests of the heap run alone, or let collections end | The same values and assertions. |
| B1321's expected failure waits for the first refusal | As strict. It needs the same 429. |
| An evicted waiter shares its retry's key, where it got `Aborted` (B140) | The old test held the bug. The new one also checks the key's revision and value, and another has two Lock calls in both orders. The deletion of a line is now an assertion. |
| `TestACopyForgetsEvictionsWhenItsSourceDoes` is gone (B1361) | So is the forgetting. `TestNoEvictionIsForgottenToMakeRoomForAnother` holds the bound and a copy's hash, through real entries. |
| The run after a stranded one starts with `Continues`, in the simulator and the replica's tests (B1343) | As in the product. The simulator's checks are told what they were told before. |
| In `twins.pml` a confirmed elector reaches its floor (B1340) | The properties and bounds are the same, and all seven broken rules are still caught. |
| B1345's test moved to cluster version 2, with the setup that it shares | **Narrower,** since that bug also showed at version 3. It now runs at both. |
| B1347's expected failure became an assertion, at version 2, and a new one stages what is left | **Narrower,** as the fix is: it marks the floor only below version 3. A new test finalizes before the split, and fails without the fix. |
| Two tests of evictions share a setup, or delete keys nearer to the evicted one (B1363, B1364) | The first has the same assertions, and the second is stricter. |
| The case "a link connects" became part of B1402's expected failure, and passes only once the other link is heard from (B1421) | **Looser,** since that fix gives back part of B1400's so that no watch misses events. The old case still runs. |
| A range with a limit must be whole or refused, where two tests expected or allowed a short page (B1500) | Stricter. The old ones held the bug. |
| The tests of a relay's floor became one of a linearizable creation (B1402) | Stricter in the cases that were expected to fail. Those of a cluster that was put back are gone with the floor, since nothing is left that could hide an event. So are two of replicas that ignore a floor. |
| One stranger among three endpoints must be refused, where it had to be outvoted (B1220) | Stricter about wrong answers: the stranger now has two of the three. **Looser** about service: the cases that were outvoted now choose nothing, and three wait 250 ms that did not. |
| B1365's four expected failures became assertions | Stricter. The first also requires etcd's error of both calls, and the fourth refuses each step in turn. A separate, model-labelled review read the new tests, and agrees. |
| The expected failure that wanted a killed candidate's key gone now requires it to stay (B140) | **The opposite outcome,** with the same fault and wait. [The proof](bugs/b140-unanswered-join.md#why-no-rule-can-remove-a-candidate) shows that both cannot hold. A separate, model-labelled review agrees: the Lock's case keeps its limit of 6 s, and the new one also requires a rival to wait until the Resign. |
| Three of the store's tests of evictions and tickets read no private field of `lockqueue` | They ask by comparisons, further ticks or the exported bytes. The check that no record leaks moved to that package. A separate, model-labelled review of the diff finds them as strict. |
| The three changes for B1500, B1402 and B1220, checked independently (model-labelled) | As judged above. But the poll's case "and it has a verdict" held B1701, and now waits 25 ms. The gRPC call came only after the conflict was known, which hid B1702. No test had a write follow a creation (B1700). |
| Seven simulator tests of a running `cae2f07e` are gone (B1347 to B1349; checked independently, model-labelled) | Right for five, whose subject can no longer join. **Narrower** for the two with a stored mark for everyone: no test now has a process that a move left running return after a full stop. The tests of stored marks with no run are as strict. |
| etcdapi's test of renewals amid a roll, and two of a relay beside a voter that names no amount (likewise) | Right: the code is gone, and `dd9a6d4a` passes logins on and names the amount. The changed relay test has the same assertions. |
| Three tests of recorded clusters with users await a member's ID, where they awaited its name | They had failed since B1523 withheld names from strangers. They require the same members. As strict, by a separate, model-labelled review. They no longer showed that anyone is told the names, which `steadyhand.TestWithoutAQuorumStatusNamesTheMissingMembersToAUser` now does, before and after a restart. [Writing it found a gap](cold-reading.md#a-gap-in-b1523). |
| A new watch with an expired JWT must be refused, where it had to be granted (B1522) | The old assertion was the bug, and etcd 3.7.4 refuses too. Resuming is held by a new test, and a simple token must still be granted. Model-labelled. |
| `differential.TestAuth` reads etcd's error for a user without a password as the usual one (B1523) | **Looser** by that one error, on both sides, so it would no longer notice if this program gave it again. Model-labelled. |
| The test of who sees callers fetches the console as a user (B1523) | As strict for users. Strangers now get the refusal or the same withheld panel. Model-labelled. |
| The test that found B1503 flips every copy of the value, where it found the stored one by reading it wrongly (checked independently, model-labelled) | As strict: both of its cases still show the bug on `dd9a6d4a`. [The old one could pass only by a wrong answer](bugs/b1503-flipped-bit-in-memory.md#an-independent-attempt-to-break-it). |
| Tests of imports and exports give `--keep-revisions` (B1501) | As strict, by a model's reading: the assertions are the same, and a new test has the default. |
| A member's test takes its folder's cluster ID from `Inspect`, the fakes set `HeaderClusterID`, and the chart's test appends `existing` (B1504) | As strict, by a model's reading. Only their setups changed. |
| `fetched-entries-under-old-leader` runs for 800 ms, where it ran for 400 (checked independently, model-labelled) | Stricter: it asserts that nothing happens, for twice as long. Since B1510 the fetcher first gives the old leader a trial of 250 ms, and only then returns to the donor that failed. With the planted bug the script passes at 400 ms, and fails at each of six lengths from 450 to 2,000. Three other seeds agree at 400 and 800. Only `scripts/planted-bugs` would show a further drift. |
| `roster-changes-during-campaign` hides progress marks (likewise) | As strict about its guard. B1631 drops a vote whose progress mark is behind its sender's later reports, so the late vote never reached the guard: with marks the planted bug passes, and without them it gives two leaders in one term. The guard is still needed, since a candidate can hear of the roster from another peer than the voter. |
| The README must link to the known issues, where it had to name each (likewise) | **Looser,** on purpose. The page must still match the tests' expected failures exactly. No row on it says that an acknowledged write is lost or an answer is wrong. The nearest are the renewed leases that expire, which the README mentions, and B1284, whose one disk counts as lost. No test would notice a future bug of that kind missing from the README. |
| The recorder's tests of slow calls moved to package `explain` (checked independently, model-labelled) | As strict on who is listed, how many are kept and for how long. The hog's time is now a lower bound, since the clock is real. The bound of 1 MiB on a report no longer includes its slow calls, whose number and keys are still bounded. |
| The table of layers lets `etcdapi` import `arrival`, as `h2` and `native` do (B1750) | **Looser** by that one import of a base package, for the clock that traces use. Sound, by a separate, model-labelled review: `arrival` imports nothing of ours and shows nothing of a replica. |
| The table of layers lets `native` import `version` (checked independently, model-labelled) | **Looser** by one more such package, and sound. `native` uses one constant of it, and still learns the cluster's version from its backend's status. |
| The simulator excuses an acknowledged entry that was replaced before it was committed (B1760; likewise) | The old check was wrong. The new one is as strict about lost and old disks. It was **looser** about a replacement that was itself unlawful, and now excuses no entry that a majority has stored: [see the review](bugs/b1760-replaced-acknowledgement.md#an-independent-review). |

## The leader's own batches

`sim.TestALeadersLinkIsSparedUnlessItIsKnownToBeWide` required the leader to send under twice the bytes that were forwarded to it, on the assumption that a fifth of the batches are its own.
Those go to four followers, and so would be as many bytes as were forwarded. But the share varies with the seed: over 16 seeds the ratio ran from 0.75 to 3.25, and was 2 or more in six.
Starting rounds of reads sooner moved the test's one seed from 1.72 to 2.07, and the range to 0.75 to 3.70. The test now subtracts the leader's own batches, and requires the rest to be under once what was forwarded,
which is the old limit at the assumed share. Its seed, load and timing are unchanged.

## The deposed leader's backup

`steadyhand.TestADeposedLeaderGivesNoBackupThatLacksItsSuccessorsWrite` failed once in a full run: the backup succeeded. Its valve holds only the connections that are made *to* the leader.
After about 3.3 s the peers answer on those that the leader made, and a backup waits up to 3 s for a quorum. The logs show the old leader rejoining 3.6 s after the cut, so it had a quorum again.
The test did not look at that backup's contents. It now also pauses the other two replicas during the call. Its assertions and limits are unchanged.
A separate, model-labelled reading found the test wrong, and the new one as strict. Neither would catch a replica that trusted only its own view of being cut off.

## The disk's owner

| Test | Change |
|---|---|
| `checkpointer`'s tests of its pacer | Moved to `diskowner`, with the same disks and the same bound on the log's wait. A checkpoint in no hurry now asks for less than all that is spare, so its share is judged against what it asks for, and the cases that wanted over 100 MB a second now say that they need it. |
| `checkpointer.TestAnUrgentBaseFreesTheOldChainAtOnce`, and the case "another base" of `checkpoint.TestAnOldChainGoesAtOnceWhenItsRoomIsNeeded` | They required the unpaced deletion that was removed. `datadir.TestGarbageIsRoomAndGoesAtThePaceOfTheWritesThatNeedIt` requires what they protected: the old chain counts as room, and a new base never lacks it. |
| `checkpointer`'s `tightReplica` | Its files go at the pace that the real owner grants, where it modelled two fixed paces. The three tests' loads and limits are unchanged. |
| `sim.outgrownFollower`, and `TestDiscardedCheckpointsExcuseDamageOnlyUntilTheCopyEnds` | They took every checkpoint file for part of the chain, which is no longer so while an old chain is being freed. The first now asks the chain for its size, and the second frees the old one before it picks the base. |
| `background`'s tests | Checkpoints no longer use that budget, so a backup or a huge read stands where one did. |

## The race between donors

[The entry](donor-race.md) has the design.

| Change | Why, and how strict |
|---|---|
| `catchup/trial_test.go` is replaced by `race_test.go` | Its stories set the fields of rules that are gone. The new ones run real donors over modelled links, and time the whole fetch. They allow 0.5 s for each useless follower, where the old allowed 2.5 s, and include the two that were expected to fail. |
| `catchup.TestALongPartitionEarnsNoLongGrace` is deleted | There is no grace. No wait for a dead donor grows, except amid the small state, where it is capped. |
| The host in `catchup/refusal_test.go` no longer calls every time due | That made every piece late at once, so rivals were asked. It still skips the pause between fetches. The assertions are unchanged. |
## A narrow path that mends, in the whole-node tests

Seed 3 of `wholenode.TestSeeds` failed calls "although a majority was sound". One replica of three had a link of 10 KB/s, which mended 0.7 s before another lost its disk.
But the in-memory network fixed each segment's time of arrival when it was written, so a window of 128 KiB still took 13 s after the mend. The test counted that replica as sound while its link was still narrow.
Now what was waiting leaves when the path mends, as on a real link. The seeds, faults, load and assertions are unchanged.

## The link's owner

| Change | Its author's judgement |
|---|---|
| The expected failures of B1152 and B1324 are ordinary tests | Stricter. B1152's runs all eight seeds among which it used to look for the miss. |
| The table of layers lets `poll`, `native`, `h2` and `etcdapi` import `egress`, and `poll` import `linkowner` | **Looser** by those packages, which show nothing of a replica. |
## Founders that etcd starts (B1534), and retention (B1532)

- `reachableFounder` listened on `0.0.0.0` and advertised loopback, which now founds without `init`. It advertises an address that does not count as loopback instead. The tests that use it are unchanged.
- The bad input of two founders is now eight. `TestEverySizeWorksAndSurvivesAMinority` also has two and four, and kills the same numbers as before in the other sizes.
- `TestRetentionIsReadAsByEtcd` expects the new lag in each policy.
- `wire.TestAFilteredBatchLosesOnlyWhatIsRefused` is replaced. `EncodedBatch.Refused` is gone, since the leader now decodes into reused commands. `TestABatchLosesOnlyWhatIsLeftOut` and `TestADecoderReusesItsCommandsAndKeepsNothingOfThem` make the same three checks, with the same bound on allocations.

## The client's waiting room

These changed with [the rules that they tested](backlogs.md).

| Test | Change | Why |
|---|---|---|
| `client.TestCongestionKeepsTheExcessAtTheClient` | The log must be 99% busy while the overload lasts, and no longer also while its backlog drains. | A backlog is now paced on purpose. `routing.TestABacklogThatSpareCapacityCanDrainFailsNoCall` holds that pace to failing no call. |
| `routing.TestAWindowHalvesAndDoublesInARoundTrip`, `TestAWindowLapsesOnlyOnceAnswersArePrompt` | Rewritten for the new methods, with the same figures. | The window now holds the calls. |
| `scenario.TestFullLinksDrawNoVerdictAndChangeNoLeader` | **Looser:** one command in a thousand may fail, where none might. It failed with 130 and 190, of about 440,000. | None failed only because a backlog always went in order. That cannot also meet the 2 s which `TestASurgeEndsWithItsCause` now requires of the same links: [both were tried](backlogs.md#two-seconds-or-no-failure). |
| `client.TestAnAgendaGivesTheEarliestAppointmentThatStands` | Deleted with its type. | The client uses `queue.Schedule`, which has its own test. |
| `scenario.TestASuddenFloodOfStarvedReplicasCostsNoLease` | It requires what it expected to fail, on three seeds. | B57 is fixed. |

## An independent reading of the changes since ad269896

These verdicts are model-labelled, and come from reading the diffs of the tests, their harnesses and the planted bugs. They cover the sections from "The leader's own batches" on.

| Change | Verdict |
|---|---|
| The leader's own batches | The old test was wrong, and the new one is as strict. |
| The narrow path that mends | The harness was wrong. Seeds, load and assertions are the same. |
| The tests of founders, retention, the decoder, the window, the agenda, `outgrownFollower` and `background`; the four planted patches whose context moved | As strict. |
| B57, B1152, B1324, B1766 and B1767 as ordinary tests | Stricter. |
| `catchup/race_test.go` | Stricter on useless followers. **Weaker** in that nothing replaces the stories of a new leader that had failed as a follower, or of a long partition (B1344). |
| The pacer's tests in `diskowner` | As strict on the log's wait. **Weaker** on the checkpoint's rate, by design: the least for a disk that is quick again fell from 120 MB/s to 80, and for one that stays slower from 100 to 20. |
| `checkpointer`'s `tightReplica`, and the urgent base | Sound: the mechanisms that they modelled are gone. |
| `client.TestCongestionKeepsTheExcessAtTheClient` | **Weaker,** by design: no test bounds how busy the log is while a backlog drains. |
| `scenario.TestFullLinksDrawNoVerdictAndChangeNoLeader` | It was **eased**. The first target is back, as [B1914](bugs/b1914-end-of-a-backlog-fails.md). |

These were not listed.

| Change | Verdict |
|---|---|
| `steadyhand.TestAReplicaThatWaitsToBeCalledRefusesCallsAndDoesNotPanic` was lost when the standbys' tests took its file's name | **Restored.** Its replica now waits because of `existing`, since the old flags make a lone container. |
| Scenarios scrubbed only if their disks had a limit | **Eased, and restored:** all scrub. One case of a surge then missed its 2 s, and is now expected to, as B1916. |
| The case of 50 clients on full disks left `scenario.TestASurgeEndsWithItsCause` | **Eased, and restored** as B1915. |
| The surge on full links was cut from 12 s to 9 s, and given 500 keys | **Weaker:** see B1914 for what the first form shows. |
| The scarce disks' capacity fell from 23,000 to 21,500, and their rate is stated to the replicas | **Weaker** than first written: it lowers the load and the goodput that is required, and hides what scrubbing costs [a slow disk of unknown rate](backlogs.md#costs-and-limits). |
| `checker.History.ExpiryLag` | It is zero unless set, so no older test is weaker. `wholenode` allows 5 s for etcd's client, and for all outside mild seeds. That is promise 6's bound, but **wider than the promise**, which needs a slow commit or a silent relay. |
| `checker.History.Jumps` | Likewise zero unless set. It excuses one revision for each jump, and no lost write. |
| `wholenode`'s serializable read is of one key, and no longer of a range | **Weaker** in coverage than first written. |
| `checkpoint.TestAFailedFlushAbandonsTheFile` no longer reads the count of unflushed bytes | Sound: what the test is named for is unchanged. |
| `sim`'s seeds draw a modest disk's rate | Sound: it uses no random number, so the other draws are the same. |
| The table of layers lets `client` import `queue` | Looser by a package that shows nothing of a replica. |
## The link is measured by its device (B1920)

| Change | Its author's judgement |
|---|---|
| `linkowner.TestAcknowledgementsInClumpsDoNotMakeALinkLookNarrowerThanItWas` is `TestCountsInClumps...`, and `TestABurstOfAnswersBetweenTwoMarkers...` is `...BetweenTwoLooks...` | The loads and limits are the same. The first now holds up the device's count, since acknowledgements are no longer read. |
| `linkowner.TestLimitsAgree` no longer checks `mostMarks` | That constant is gone. |

## Entries applied from the tail

The script `entries-applied-from-the-tail` stopped catching its planted bug when the state loop began to hold 32 entries, since all of its 90 writes then fitted there.
Ten times the writes did not help. It now has a small window, which the state loop can hold only an eighth of, with the same writes and assertions, and catches the bug again.

## The lasting overload of processors

Two of its checks became expected failures of [B1916](bugs/b1914-end-of-a-backlog-fails.md#b1916), once every scenario scrubbed. The system was not fixed. The load, seed and limits are unchanged. It has yet to be checked independently.
| `sim.TestALearnersLateReportElectsNoEarlierVoters` | It requires what it expected to fail, with the same stalls, among four voters too. No read may be answered without the newcomer, and the write must be there once that returns. | B1891 is fixed. |

## A member's disk beyond the marks (B1950)

| Change | Judgement |
|---|---|
| The simulator excused an `Untraced` conflict only at a removed member. It now also does for a voter's disk, exactly where the guarantees allow: 32 marks have passed, and more than swaps have changed the voters. | The old check asked for more than is promised. The run no longer ends there: the disk is emptied, as the message says, and the cluster must then become whole. Going on is what found the real bug. |
| The replay of B1950's seed, an expected failure, is replaced by a scripted case and a unit test. | Any change of timing would have hidden the seed's case. |

**A second reading** of `85138725`, model-labelled, by a reader that did not write it. It ran no test.

| Change | Verdict |
|---|---|
| The simulator's check | **It was looser than the guarantees as they then stood.** It excuses a refusal whenever the pool has changed, as when a standby was removed, though only swaps had changed the voters. The scripted case requires just that. The trail keeps only a digest of the pool, so a replica cannot tell more. The guarantees have since been narrowed to fit. The check is otherwise as strict: it needs 32 marks, the `Untraced` conflict, and a voter's disk that names other voters. |
| B1960's argument | It holds, and its last sentence is enough. The excused log ends in an entry of a leader whose term is at least the synced one, and later than the recorded entry's. So it has all that this leader had from earlier terms, and with it every entry that this replica's acknowledgements can have helped to commit. The vote is still checked apart. |
| B1950's fix | It only makes `WentOnWithout` false more often, and only for the side that has seen more swaps end. A real second history with more swaps is then not stopped by this rule, as the bug's file admits. |
Two of its checks became expected failures of [B1916](bugs/b1914-end-of-a-backlog-fails.md#b1916), once every scenario scrubbed. The system was not fixed. The load, seed and limits are unchanged.

## A learner's late report

`sim.TestALearnersLateReportElectsNoEarlierVoters` requires what it expected to fail, with the same stalls, among four voters too. No read may be answered without the newcomer, and the write must be there once that returns. B1891 is fixed.

## A second reader for what had none

These verdicts are model-labelled, by a reader that wrote none of the changes, up to `7a51bb65`. **The first two rows are weaker. Both excuse an overload's misses,** and the system has not been fixed for them.

| Change | Verdict |
|---|---|
| The lasting overload of processors, and the surge on busy ones (B1916) | **Weaker, and the old tests were not wrong.** Three assertions became expected failures. Their patterns still bound the misses: 88% of the capacity in the first 5 s, 3 s to recover from the lasting overload, and 4 s from the surge. Load, seed, leases and the leader are checked as before. |
| Not listed: B1914 is expected only across zones (`f5a545b9`) | **Weaker** than the first target. In a rack one command in a thousand may fail, and nothing says when that ends. Require none there when B1914 is fixed. |
| The link is measured by its device | As strict, with the same loads and limits. Counting written bytes for sent ones fails the test of a burst. The test of clumps fails only if both the rule for an unchanged count and the second measure are removed, and not with a tenth of `carriedWindow`. The simulator now shows the owner only the log's connections, as the server does. |
| Entries applied from the tail | The old script was wrong, since it had stopped reaching its case. The new one has the same writes and assertions. It passes, and fails with its planted bug. |
| A learner's late report | Stricter: it refuses any answer, where it refused a wrong one, and has four voters too. On the commit before the fix both sizes fail, as do both of B1940's test. The two planted patches changed only in context. |
| Not listed: B1910's test no longer requires the emptied member to rejoin (`d5bec239`) | The old test was wrong, since such flags fit no cluster that calls. The new one requires a refusal, after two reminders. As strict about founding. Neither was released. |
| Not listed: a package's tests count as hung after 70 minutes, and not 40 (`4e86f5a3`) | It judges no behaviour. |
| `TestDiscardedCheckpointsExcuseDamageOnlyUntilTheCopyEnds` frees the old chain first; the host in `catchup/refusal_test.go` | As strict. Only their setups changed, and the first still requires a power cut during a copy. |
| The table of layers lets four packages import `egress` | Looser by a package that shows nothing of a replica, as its author says. |
| With noisy machines | As strict. The signatures changed and no figure did, a skip went, and cases were added. The lab's change moves no limit. The simulator's client was not read again: the sixteenth reading has it. |
| The echo in `TestAWaiterThatCannotHearItsCallerDoesNotJoinAgain` | As strict. The call that is judged has the same contexts as before. |
| The sixteenth reading's restorations | Stricter. They add cases, a count and a check of every acknowledgement. |

The restorations and new tests of earlier readings, which say that they had no separate review, were not read again.
## Backups in S3

| Test | Change | Why |
|---|---|---|
| `TestAURLIsRefusedWhereverABackupsPathIsExpected` | It makes the same calls with `gs://`, and requires the same refusal. With `s3://` it still requires that of the four paths that must be local. The other four must ask for an endpoint. None may make the data folder. | `snapshot save`, `verify`, `restore` and `export` now take a backup in S3. |

## Sidecars

| Test | Change | Why |
|---|---|---|
| `relay.TestARelayGivesAnotherTheMeansToKnowItAgain` | `steadyhand.TestStreamsOutliveTheirJWTAndEveryRelayBehindTheirSidecar` replaces it. | It required a blank receipt, one possible cure for B1404. The new test requires that the lease and the watch last. |
| `routing.TestAClientBehindOneBalancerLeavesAFrozenReplicaInTime` | It adds twins, as the client does, and must pass. The limit is still 5 s, now until a call is sent, with none to four dials lost where it had one. | B1360 is fixed. |
| `TestTheClientsOfAKilledReplicaLogInElsewhereWithoutBcrypt` | Its last step must pass, with the same limit. | B1100 is fixed. |

## Fresh seeds

| Test | Change | Why |
|---|---|---|
| `wholenode.TestSeeds`, in mild seeds | An abandoned lease of Steadyhand's client had 2 s of grace. It now also has the longest lag in the leader's ticks during its life, but at most 5 s, and at most as long as faults lasted in the preceding 10 s. A tick whose lag exceeds twice that time by 1 s now fails the run. Seeds, load, faults and the other leases' limits are unchanged. | The old check was wrong: promise 6 lets every lease end late by as long as any renewal has waited in a relay or at a healthy replica. Planted: a clock that loses a third, and relays' waits that are overstated by 3 s. Both are caught. See [fresh-seeds.md](fresh-seeds.md). |

## The backlog's pace

These changed with [the pace](backlog-pace.md).

| Test | Change | Why |
|---|---|---|
| The expected failures of B1915 and B1916 are cases of `scenario.TestASurgeEndsWithItsCause` and `TestALastingOverloadEndsWithItsCause` again | Stricter. Loads, seeds and limits are the first ones. | Both are fixed. |
| `client.TestOverloadIsKeptAtTheClient` | The backlog must end within 1 s of the load, where it had until 300 ms after a last call of up to 1 s. A call after that must now succeed within 300 ms. | The old check failed in 12 runs of 30 at `7a51bb65`: whenever that last call was answered *promptly*, as fresh calls are meant to be. The load and the other limits are the same. |

## A second reader for the archive, sidecars and the backlog's pace

These verdicts are model-labelled, by a reader that wrote none of the changes. It read every change to an existing Go test from `7a51bb65` to `5cc65208` that removes a line, but for the chart's. **None is weaker.**

| Change | Verdict |
|---|---|
| `TestAURLIsRefusedWhereverABackupsPathIsExpected` | As strict. All eight calls are still refused, now with two schemes, and make no data folder. The four that now take S3 stop for want of an endpoint, which `TestMain` clears from the environment. It passes. |
| B1404's test is replaced | Stricter: an expected failure about one frame became real leases and watches. **It failed in 2 runs of 4,** on a busy machine. The test was right, and the fault is B2077. |
| B1360's test | Stricter. It must pass, and waits for a call to reach the other replica, where a dial was enough. Its twins are those that the client adds. It passes. |
| B1100's last step | Stricter, with the same limit. It passed 4 runs of 4. |
| The cases of B1915 and B1916 | Stricter, by reading; they were not run again. The first 5 s of goodput count again, and recovery is held to 2 s. |
| `client.TestOverloadIsKeptAtTheClient` | The old check was wrong, since a slow last call passed it and a prompt one failed it. The new limit of 1 s proves little, as each call of the load gives up by then, but the old one passed in just that way. The added call is a real check, so it is stricter in all. It passed 30 runs of 30. |
| Not listed: renamed constants and helpers, rigs that leave out twins, moved pages, and `wholenode`'s `-sidecar` | As strict. No figure changed, and that flag is off by default. The table of layers gains the new packages, and lets `native` import `prefetch`. |

## Tests that could fail by chance in the stages unit and race

[chance-failures](chance-failures.md) has the runs.

| Test | Change | Why |
|---|---|---|
| `peer.TestFlushingNeverBlocksAndKeepsTheOrder` | It passes over notices that a message is still arriving. Every message must still come once, and in order. | It took a notice, which bears the last message's `Boot`, for a repeat of that message. |
| `epoll.TestARestingSetIsWokenByItsTimerAndThenBySockets` | A second byte is written with the first, and a third during the rest. The extra round must not follow a rest. | Its second write had to come within 30 ms of the first round. |
| `heap.TestTheHeapGrowsByMoreWhenMarkingCostsMore` | It counts the cores by the runtime's default. | It counted them by the variable `GOMAXPROCS`, and so failed if that was set high, and proved less if it was set low. |
| The tests of `relay` that run one in their process | The relay's port stays reserved. No check changed. | The port was free for a moment, in which a parallel test could be given it. |
| `relay.TestNeitherARelayNorAClientChoosesWhileItsEndpointsDisagree` | `client.TestAClientChoosesNoClusterWhileItsEndpointsDisagree` and `relay.TestARelayChoosesNoClusterWhileItsEndpointsDisagree` replace it, in virtual time. They have the same endpoints, calls and errors, with scripted replicas in place of processes. The stranger now always answers first, and the right cluster after 240 ms, or 24 ms beside a verdict. The relay is watched for a minute. | It needed a real replica to answer within the documented wait, which is 25 ms if the stranger has judged a member slow. In the run that failed, it had. |
| The 31 tests of `relay` that stand in for its loop, such as `TestCopiesCountAgainstTheLinkThatHasThem` | Each runs in virtual time, and a dial in them looks up no name. No check changed. | The loop reads the clock whenever it takes a call, so a pause of the test could pass for a silent voter, or use up a call's time. |
| `relay.TestStreamsAndWaitersOutliveTheirVoters` | It waits until the lock's watch has reached a voter, and then opens the other two, which a voter confirms. The faults and the checks are the same. | It waited for the voters to hold two streams, and the relay merges those into one after about 1.5 s. |

## Chance failures on real processes

[The search](chance-failures-on-real-processes.md) has how each was found.

| Test | Change | Why |
|---|---|---|
| `differential.TestRandomSequences`, and the others that use its steps | If a replica has logged a verdict or being cut off, a watch from before the compacted revision may go on. It must then get exactly the events that etcd's own watch of everything had. Without such a line it must still end, as etcd's does. | It did not know of [a documented difference](../docs/history.md#watches-that-move), which any verdict turns on for 10 s. Seeds and requests are the same. |
| `TestTheClientsOfAKilledReplicaLogInElsewhereWithoutBcrypt` | It measures the replica's processor time. The last twelve logins may cost half of one with bcrypt, where they had 600 ms of the clock. | One stall of the machine or its disk could fail it. A single run of bcrypt now fails that step, where two could pass without the race detector. |
| `routing.TestARefusedCallGoesFirstIntoTheRoomThatWasTaken` | It is now `TestARefusalNarrowsTheWindowBelowWhatWasTakenAndItsCallGoesFirst`. No call may go after the first answer, and the refused one must go after the second. | [B2121](bugs/b2121-one-refusal-led-to-the-next.md) changed the rule. |

## A reading of the changes up to the final check

These verdicts are model-labelled, by a reader that wrote none of the changes. It read every change to an existing test or harness from `4e01c469` to `a861fa26`, and ran none of those tests.
They cover "Fresh seeds" and the two sections above. **Two checks are looser, and in both the old one was stricter than the promise.**

| Test | Verdict |
|---|---|
| `wholenode.TestSeeds` | The old check was wrong, by the second row of promise 6's table. **Looser** for those leases, by up to 5 s, and stricter about the ticks, which nothing judged before. A tick that overstates a wait during a long fault would pass. No client can measure that wait, so the change is sound. |
| `differential.TestRandomSequences` | The old check was wrong, by the manual. **Looser** for that one kind of watch, which must then be complete. A verdict excuses it for the rest of the run, where the manual says 10 s. |
| The logins without bcrypt | As strict about bcrypt, which is its subject. It no longer notices logins that are slow for another reason. Its author ran it only four times, with a margin of seven times. |
| The choice of a first cluster | The old test was wrong, since it needed more than the documented wait. The new ones are stricter, as they always take the worst order. They no longer use real replicas. |
| `routing`'s window after a refusal | The old test pinned the rule that B2121 changed. The new one pins the new rule as exactly, and the three tests that found the bug are unchanged. |
| `peer`, `epoll`, `heap`, the relay's ports, its 31 tests in virtual time, and its streams and waiters | Each old test was wrong as its row says. As strict: no limit or expected value changed. |
| Not listed: `share.TestUpcomingNamesTheNextItemsOfOneTenant` is gone | Right, since its method went with the prefetches. `native` may no longer import `prefetch`, which is stricter. |
| Not listed: the lab waits for standbys to catch up before its load, and its delay lines run in their own processes | **These change the conditions of the lab's runs,** so figures from before and after do not compare. The `standbys` scenario no longer begins with a standby that is behind. No limit changed. |
| Not listed: B2173's expected failure is an assertion, and the test of `--put-back` expects a new message | Stricter, and as strict. |
| Not listed: renamed identifiers, one of them in a planted bug, and moved constants | As strict. [The final check](final-check.md#the-last-changes) says how that was compared. |

## A lease's remaining time, in the differential test

`differential.TestRandomSequences` failed once in CI, because `TimeToLive` counted 3 s as used of a lease that was under 2.4 s old. The test allowed the run's age, rounded up.
The lease clock moves in ticks of 500 ms, so a lease is dated from the tick before its grant, and promise 6 says that the answer can differ from etcd's by a second.
The test now allows that second. **It is looser by that much, and the change had no second reader.** The cause is from reading, and was not reproduced.
`store.TestALeaseLastsAsLongAsTimeToLiveSays` still pins the value by the lease clock, from both sides.

## Changes since 0.6.0

These verdicts are model-labelled, by a reader that wrote none of the changes. They come from reading, and it ran none of the tests.
It read every removed or altered line in a test, the harness, a planted bug, a lab scenario or `scripts/runtests`, from `6af32f7c` to `09539227`. New tests are judged only if they were eased while they were written.

### Looser

| Test | How | What would make it as strict |
|---|---|---|
| `scenario.TestASuddenFloodOfStarvedReplicasCostsNoLease` | **Its third seed passed in 0.6.0, and is now an expected failure** ([B2041](bugs/b2041-flood-still-costs-leases.md#at-the-usual-speed-of-core)). Any number of leases may go unanswered in it, though none may be lost. Load and limits are the same. | Fix the bug. Until then, bound that seed at its 20 leases. |
| `scenario.TestFullLinksDrawNoVerdictAndChangeNoLeader` | Its run went back from 9 s to 12 s, with a guard of one failed command in 70. That lets pass [a rise since 0.6.0](bugs/b1914-end-of-a-backlog-fails.md#against-060) across zones, from 1,780 to 3,000. The short form keeps its one in 1,000 in `TestFewCallsFailWhileLinksAreFull`. **But its case in a rack passed in 0.6.0, and is now an expected failure,** with no bound. | Fix the rise. Until then, give each case a guard near its own figure. |
| `scenario.TestASecondPairOfFaultsDuringACatchUpFailsNoCommand`, which is new | It began with links of 1 Gbit/s, and 7 s between the pairs. It now has 1 s, which is harder, but links of 10 Gbit/s. On the narrow links a gap of 4 s [fails commands](catch-up-demand.md#a-hurry-that-gained-nothing), and no test shows that. | Keep the first form too, and add the gap of 4 s as an expected failure. |
| `scenario.TestOneHeavyWriterIsSlowedAndStopsNobody`, which is new | It allows one change of leader if the disk's rate is stated, and any number if not. Five replicas with no stated rate got disks of 45 MB/s, after 25 MB/s had given 13 changes. That case is back as an expected failure ([B2401](bugs/b2401-flood-changes-the-leader.md)). | Bound the changes of leader where no rate is stated. |

### Looser at first, and made as strict

| Test | What had been lost | Now |
|---|---|---|
| `steadyhand.TestAnUpgradeFromVersionThreeVoidsTheTokensOfBackupsAndClientsLogInAgainUnnoticed` | When a full stop replaced its finalize, its relay came to run 0.5.0. | The relay runs the present program. |
| `background.TestACopyOutrunsWritesThatComeInBursts` and `TestRates` | Their set-up tells a catch-up what it needs, so nothing showed that this is worked out from bursts. | The donor's test has bursts, and states the factor of 1.5. |
| `steadyhand.TestBeforeTheUpgradeIsFinalizedNoWaiterJoinsAgainAfterADelete`, which is gone | Its deletes, and the check that the line stays empty. | `TestAWithdrawalFromBeforeVersionFourIsNotTakenForAnExpiredSession` has both. |

### The checks that 0.6.0 had eased

| Check | Restored? | Now |
|---|---|---|
| No failed commands when links are full | **Partly** | The run has its 12 s and its keys again. Both cases are expected failures ([B1914](bugs/b1914-end-of-a-backlog-fails.md)), with the guard described above. |
| Allocations for each put | **Partly** | The limit was 1, then 2, and is 1.5. A put's record at its frontend takes one. |
| The drain in `client.TestCongestionKeepsTheExcessAtTheClient` | Yes, as a bound | The log must be busy for 88% of the time. The first limit, 99%, is back as an expected failure. |
| The lab's limits for `standbys` | Yes, as a limit | The healthy p99 may be 28 ms, which also caps the multiples of it. **It was last measured at 32 to 42 ms,** so the scenario should fail. CI does not run it. |
| Late expiries and serializable reads in `wholenode.TestSeeds` | Yes | The read covers a range again. Only a lease of etcd's client gets a flat 5 s, and only during or soon after a fault. |
| Fresh seeds of whole nodes | Yes | There are 20 again. |
| A lease's remaining time, in the differential test | Yes | It may count its age and 500 ms as used, rounded up. |
| A compacted watch, in the same | Yes | A verdict or a cut excuses it only while that lasts, and for 10 s more. |
| A login's error, in `differential.TestAuth` | Yes | Only etcd's side is masked. |
| Scarce disks in the tests of overload | Yes | The capacity is 23,000, and no rate is stated. |
| A checkpoint's least rates | Yes | They are 120 and 100 MB/s under pressing demand, and 30 on a disk with little to spare. |
| The simulator's excuse for a very old disk | Yes | Only a removed member is excused, and the seed that had failed is an ordinary test. |
| A catch-up after a long partition, and from a follower that failed and then leads | Yes | Both stories are back, and judge the time of a whole fetch. |
| A moved member's stray process after a full stop | Yes | `sim.TestAMoveIsNotForgottenInAFullStop` has restarts and reboots, with and without a finalize. |
| Answers stop waiting once a link mends | Yes | The condition is back, word for word. |

The last two have since been restored: `Prepare` has its 13% again, with `Fill` after half of those, and the walk has its 10,000 seeds.

### Outcomes that a fix changed on purpose

| Test | Change |
|---|---|
| The tests of `init` in `node` and `steadyhand` | A lone container and two founders now need `init` ([B2301](bugs/b2301-emptied-minority-founds.md)). A sole founder is given `existing` before it grows, and before it rejoins. The faults still use its first flags. |
| `sim.TestAVotersDiskBeyondTheMarksIsRefusedForWhatItIs` | It required the refusal that was [B2353](bugs/b2353-long-absent-member-refused.md). `TestAMemberCatchesUpHoweverMuchItHasMissed` requires a catch-up in that story, and in five more. |
| `catchup.TestACopyBeginsOnlyWhenEveryHealthyPeerHasRefusedItsLog` | The leader is asked too ([B2344](bugs/b2344-log-refused.md)). The order is still exact. |
| `linkowner.TestACatchUpGetsItsDemandUpToHalfOfAFullLink` | A demand replaces the ramp of 30 s ([B2343](bugs/b2343-slow-catch-up.md)). It keeps the old bounds, and adds more. |
| `watch.TestALaneThatLosesItsPlaceDemotesAFleetInSlices` | A watch whose previous value was trimmed must end ([B2304](bugs/b2304-large-delete-drops-previous.md)). One that wants no such value must get both puts. |
| `steadyhand.TestOnlyRootAcceptsRisk` | A user's password no longer logs in at a waiting replica ([B2335](bugs/b2335-old-password-logs-in.md)). The denial is checked with her certificate instead. |
| `relay.TestARelayLeavesAForgottenMemberAndTellsItsClients` | Its list of endpoints is now refused ([B2303](bugs/b2303-settling-on-a-stranger.md)), so it names the member by an alias. The checks are the same, but no longer cover the advertised name. |
| `scenario.TestStatusSaysThatAnOverloadHoldsASwapBack` | [That rule is gone](standbys.md#when-to-swap). `TestAnOverloadHoldsNoSwapBack` has the same run, and requires one swap, of the slow voter. |
| `console.TestTheTimelineTellsEachChangeOnce` | The first line no longer reads like an election. |
| The tests of upgrades, rolls and greetings | They roll from 0.6.0 and version 4, and reach 0.5.0's data by a full stop. The checks of serving at version 3, for standbys, zones and locks, went with that code. |

### Stricter, or as strict

| Test | Verdict |
|---|---|
| `sim.TestAnAcceptedRiskOutlastsASilenceJustAfterItsElection`, and `forward`'s denied write | Stricter: two expected failures are assertions. The scripted peer marks its answer as conclusive, as a real one does. |
| `watch`'s property test | Stricter: only a client's compaction excuses a missing previous value. |
| `datadir.TestARoundFindsWhatARestartWouldAndABaseMendsIt` | Stricter: it damages the unopened segment too. |
| `store.TestAShortJumpPassesTheSourceAndEveryEarlierMove` | Stricter: 600,000 writes a second, where it had 60,000. |
| The recorded archives and folders, a backup's version in a roll, and the code of a relay's refusal | Stricter: they add 0.6.0's data, or a check. |
| `store.TestTheLogMakesUpForALeanExport` and `TestUsageEqualsARecount` | As strict in each run. About half of the runs now go to the new kind of export, or to version 5. |
| `checkpointer/room_test.go` | As strict. The set-up gives the log's rate and a chunk's progress, and the cases are the same. |
| The new tests of an archive's health, a stranger's put and a hopeless backlog | As strict. The first now retires the archive by a call. The second calls the put that it required an expected failure, and the third gains one. |
| Five planted bugs | The same bugs, on lines that have changed. |
| The harness's new settings, the lab's `init` for two founders, renames and split helpers | As strict. The new settings are off by default. |

### After that reading

These changes follow its advice, and have had no second reader.

- The flood's third seed may leave at most 20 leases unanswered. The long surge may fail at most 3,200 commands across zones and 6,200 in a rack, and the short one 700 in a rack.
- A flood of disks with no stated rate may change the leader at most twice.
- A second pair of faults on links of 1 Gbit/s is back, as an expected failure of B2413.
- **Looser:** in `TestOneHeavyWriterIsSlowedAndStopsNobody`, five replicas with no stated rate began to fail the limit of 1 s on another client's call. That case is an expected failure of [B2401](bugs/b2401-flood-changes-the-leader.md), up to 3 s.
- As strict: the test of an expected archive now retires it by the new count (B2530), and the planted bug `forks-only-sole-voters-mark` compiles again.
- Stricter: `sim.TestAPowerCutAsASwapEndsNeedsNoDiskOfTheFormerVoter` was one seed and an expected failure. It is now an assertion, scripted for each of three disks ([B2482](bugs/b2482-swap-ends-unknown.md)).
- As strict ([read below](#a-second-reading-of-08199163-to-929431ed)): `sim.TestAStandbysLateReportElectsNoFormerVoters` now runs at cluster version 4. At version 5 its swap cannot end, by the fix of B2482. Its faults and checks are the same, and it still fails without the fix of B1890.
- As strict (read below): the set-up `addStandby` in `cmd/steadyhand` now also waits until the standby is listed by its name. Three tests used that name at once, and one failed in four runs of seven on a quiet machine. No check has changed.

## With B2480, B2560 and B2561

These are their author's verdicts. The next section has a second reading.

| Test | Verdict |
|---|---|
| `sim.TestFormerVotersThatHaveLostTheirVotesDoNotGoOn` | Its story with removals is the same expected failure, as `TestFormerVotersThatHaveBeenRemovedDoNotGoOn`. Its story with standbys is now an assertion, for three and five voters, and follows the refusal's steps. |
| `login.TestWithoutAQuorumRootsOldPasswordGetsNoToken` | Stricter: an expected failure is an assertion. An ordinary user is now also refused if it accepts a stale login. |
| `login.TestAnOldDiskTakesALoginOnlyWhileThereIsNoLeader`, `login.TestATokenIsUnconfirmedIfNoQuorumAnswersThoughALeaderIsKnown`, `relay.TestARelayPassesOnThatATokenIsUnconfirmed` and `steadyhand.TestACutOffReplicaDoesNotCallATokenInUseInvalid` | The same checks. Root's login now asks to be stale, since no other gets a token. |
| `lease.TestAnExportNoticesADamagedLease` | The same checks. One case's damage is now noticed at the renewal, before the export, so it is made after the test begins to catch that. |
| `store/damage_test.go` | The same checks. Its helpers moved to `intacttest`. |

## A second reading of `08199163` to `929431ed`

This covers every test that lost or changed a line in those commits, and one whose workload an added line changed. The verdicts are model-labelled, and were made apart from the changes.
They rest on reading, except where a run is named. No fault test's limit was raised.

### Narrower in some way

| Test | Was the change needed? | Is it as strict? |
|---|---|---|
| `sim.TestAStandbysLateReportElectsNoFormerVoters` runs at cluster version 4 | Yes. Run at version 5, its swap does not end, as [B2482's fix](bugs/b2482-swap-ends-unknown.md) intends. | **At version 4 only.** Its faults and checks are the same. Planted: without the wait for a swap's standby it fails, at the check of why the voters wait. No scripted story of whole replicas has a standby's late report at version 5, so one is needed before version 4 is dropped. The rule itself does not depend on the version, and keeps its unit test. |
| `lease.TestAnExportNoticesADamagedLease` | Yes. A renewal now stops at the damage. | **In its outcome.** The renewed lease's case no longer reaches the export. Planted: a renewal that recomputes the table's hash passes, and so does one that does not check the lease. Both together fail. `TestNoFlippedBitOfALeaseIsActedOn` holds the check, so only the second defence has lost this test. |
| `datadir`'s random lives | They had to call `Fill`. | **In its checks,** and the rare paths that it must reach are the same. `Fill` took its 5% of the steps from `Prepare`, which falls from 13% to 8%, so each seed plays another history. Only two of the six sizes of segment are large enough to be filled. |
| `members.TestWithTheFirstFlagsNoEarlierVotersBecomeAMinority` | Only to save time. | **No:** it has 2,000 seeds of its first 10,000. It is new in these commits, so nothing older is lost. |

### Outcomes that a fix changed on purpose

| Test | Verdict |
|---|---|
| `steadyhand.TestACutOffReplicaDoesNotCallATokenInUseInvalid`, `relay.TestARelayPassesOnThatATokenIsUnconfirmed`, `login.TestAnOldDiskTakesALoginOnlyWhileThereIsNoLeader` and `login.TestATokenIsUnconfirmedIfNoQuorumAnswersThoughALeaderIsKnown` | The same checks, of a login that asks to be stale. They no longer show that an unchanged etcd client can log in as root without a quorum, since [it no longer can](bugs/b2480-roots-old-password.md). `steadyhand.TestWithoutAQuorumRootLogsInOnlyIfItAcceptsAStaleAnswer` requires that refusal. |
| `health.TestAProcessorHasRoomOnlyIfThatIsKnown` | It is new in these commits, and follows a threshold that moved. Its two cases lie closer to that than before. |

### Stricter, or as strict

| Test | Verdict |
|---|---|
| `sim.TestAPowerCutAsASwapEndsNeedsNoDiskOfTheFormerVoter` | Stricter: an expected failure is an assertion, for each of three disks, and reads the write back. The seed that it dropped, 276835993948091, was run, and passes. |
| `sim.TestFormerVotersThatHaveLostTheirVotesDoNotGoOn` | As strict for removals, where the steps and the expected failure are the same. Stricter for standbys: `TestFormerVotersThatHaveBecomeStandbysDoNotGoOn` requires that no old disk serve, and that all then have the true history. It restarts members with new flags where a swap is refused. |
| `login.TestWithoutAQuorumRootsOldPasswordGetsNoToken` and `TestWithoutAQuorumAnOrdinaryUserGetsNoToken` | Stricter: the first requires the exact refusal, and the second gains a case. |
| `peer.TestFlushingNeverBlocksAndKeepsTheOrder` | Stricter: the same run, and again under TLS. |
| `node.TestPollersRestOnlyWhileCallsWouldWaitAnyway` | Stricter: every old case has its old answer, and there are three more. |
| `addStandby` in `cmd/steadyhand` | As strict. It waits for a name that is logged after the standby may serve, and fails if that never comes. |
| `sim.TestCallsGatherForLongerOnlyWhereTheQuorumIsFar` | As strict: the same periods, from a renamed method. |
| The helpers of `store/damage_test.go`, `peer/transport_test.go` and `sim.StartStandbys` | As strict: they were moved or split, and do the same. |
| The disk of `wholenode` | As strict. It counts syncs, and its delays and faults are the same. |

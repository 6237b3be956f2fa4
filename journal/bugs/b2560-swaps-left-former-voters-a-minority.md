# B2560: swaps left former voters as a minority that could go on alone

**Found by** looking for the mistake of [B2301](b2301-emptied-minority-founds.md) elsewhere. It was the half of [B2430](b2430-former-voters-without-votes.md) in which every machine is still a member.

**How it showed.** A, B and C found a cluster and add two standbys, which take the votes of B and C. The three then return on empty disks, or on copies from before the standbys, cut off.
They elected a leader, served the past, and took writes that were lost. That is one voter's disk and two standbys', which promise 5 allows.

**Cause.** Disks that know of half as many standbys as voters wait for those. Earlier disks do not, and [the rule on growth](../outgrowing.md) did not apply to swaps.

**Fix.** The leader holds back a swap that could leave such a set as a minority, until enough of the oldest members run with `existing` and an `--initial-cluster` that names every voter and standby.
Those flags already stop an old or empty disk, so no rule of elections changes. `status` warns of the step as soon as the standby is added, and not only when a voter goes slow. `members/held.go` has the rule.

| Voters | Swaps that need no step |
|---|---|
| Founded as three, five or seven | All, with up to one, two or three standbys. With more, all those that give a vote to one of the first so many. |
| Grown from three to five | Those of the newest voter. |
| On loopback | All. |

The roster and a report each gain a number. Release 0.6.0 ignores them, and no replicated rule changes, so there is no gate.

## Options

| Option | Why not |
|---|---|
| Refuse the standby's addition | Flags that are given before it are flags that the old disk has run with, and so are no evidence. |
| Take `--initial-standbys` as evidence | It needs no new flags, but a power cut or a restore would wait for standbys that were listed and never added. |
| A new flag that names a least roster version | It is exact, but is a second way to say what `--initial-cluster` says. |
| Allow fewer standbys than half the voters | It takes away what the manual offers, and does not help a cluster that has grown. |
| Hold only the standbys beyond that number | This was built first. It misses the cluster that grows from three to five and then adds one standby: a single swap leaves its founders as a minority. |

A random walk over growth, standbys and swaps then broke the rule twice more. Four voters could swap two and then grow to five, so a set must now keep *over* half of the votes.
And six founders could grow to seven, add standbys, swap, and grow to nine, since [B2510](b2510-gaps-in-the-rule-on-growth.md)'s record began only with the first standby. Growth and swaps now share one record. 100,000 walks of 30 steps then passed.

## What it costs

- Three voters with two standbys, or a cluster that has grown, need one round of restarts to get the use of every standby, and another after each new member. Until then a slow voter may keep its vote, as if there were no standby.
- Five founders with two standbys need nothing, unless they were down to four voters with fewer than two standbys, as when a member is removed before its successor is added.
- A standby may now be named in both `--initial-standbys` and `--initial-cluster`, if it has `existing`, since the chart cannot take the first flag away. The step has not been run on Kubernetes.

**What is left.** A roster of release 0.6.0 does not say how small its cluster has been, so its present size is assumed. A leader of that release holds nothing back. Removals are B2430.

**Tests.** `sim.TestFormerVotersThatHaveBecomeStandbysDoNotGoOn` and the others in `heldswaps_test.go`. `members.TestWithTheFirstFlagsNoEarlierVotersBecomeAMinority` is the walk.
On real processes, `steadyhand.TestThreeEmptiedFoundersFoundNothingOnceTwoAreStandbys`.

# A cluster does not outgrow those who could go on alone

## The problem

Members that were once all the voters can return together on empty or old disks, while they are a minority of the present cluster. Cut off, they served from the past or from nothing, took writes that were then lost, and granted held locks
([B2301](bugs/b2301-emptied-minority-founds.md), [B2302](bugs/b2302-old-founder-answers.md)). We had called that a limit, with [a proof](evidence-of-a-later-cluster.md#what-no-rule-can-do): they see just what they saw at their first start, or after a power cut.

The proof is right, but it takes the growth for granted. The flags are the one thing that is on no disk. If the cluster refuses to grow until the flags differ, the two runs differ.

## The rule

| Former set | Empty disks | Old disks |
|---|---|---|
| One | needs `init` | It takes a second voter only with `existing`, and with that flag it waits after a reboot. |
| Two | need `init` | They wait after both have rebooted. |
| Three or four | The seventh and the ninth voter are refused until the three oldest members' flags name two more than the set. | The same flags are evidence against the disks. |

Also, a member that missed the growth is as good as an old disk. So a cluster grows to an odd size only while every voter has the present roster ([B2431](bugs/b2431-growth-past-an-absent-voter.md)).

Each replica works out from its own flags how many voters they allow, and reports that number. The leader refuses an addition or a promotion beyond any member's number. No replicated rule changes, so it works at cluster version 4 too.
A cluster that has grown already is checked when it is finalized. From version 5, a sole founder exits if it is given its first flags back.

No history of the sets is kept. Every former set of three or more that has no removed member includes one of the three oldest members, so it is enough to ask those. That errs on the safe side: a cluster that was founded as five is asked for new flags before its ninth voter, though it never had four.

Flags are no evidence against a disk that has already run with them. The first version of the rule overlooked that: three founders that were given all seven names at once passed the check, and their disks of that day went on.
So the roster now has, for each member, the fewest voters that the cluster has had under its present flags, and the flags count only against smaller sets. `sim.TestFormerVotersDoNotGoOnWithFlagsThatNamedTheOthersInAdvance` showed it.

Swaps have [a rule of the same kind](bugs/b2560-swaps-left-former-voters-a-minority.md). Sets whose members have been removed are left out: [B2430](bugs/b2430-former-voters-without-votes.md).

A cluster on loopback is left alone, so that trials and test suites stay as they are. It has one machine, and so no minority of machines.

## Options

These were weighed, and only the chosen one was built.

| Option | Why not |
|---|---|
| `init` for every founder | etcd's flags would no longer start a cluster. And it does nothing about old disks. |
| Every reachable sole voter waits after a reboot, unless a flag says that it will never grow | It is complete, and needs no report. But every cluster of one that exists would stay down at its first reboot after the upgrade, with no earlier sign. The chosen rule costs only those that grow. |
| Two voters go on unless their flags say `existing`, like one | The second voter always has that flag, so only two founders would gain. They would pay with a refusal at the third voter, and a cluster that has grown from two would need a step. |
| Exit at once, in a cluster that has grown with unsafe flags | A roll would stop at the founder. Refusing the finalize asks for the same step, and stops nothing. |
| Only warn | Nobody reads it before the disk is lost. |
| Log the smallest set that the cluster has had | It would spare a few clusters of seven or nine a restart. It needs a cluster version, and a guess for every older cluster. |

## What it costs

- A reachable cluster of one or two needs `init`. That includes a container that listens for peers on `0.0.0.0`.
- A cluster of one needs a restart before it grows, and one of six or eight may need three.
- Two voters need `accept-risk` after a power cut. It loses nothing there, but the revision jumps.
- A sole voter with `existing` needs an operator after a reboot.
- A cluster of four or six with a dead voter must remove that one before it adds another, as etcd's must.
- No request costs more. A report has up to two more small fields.

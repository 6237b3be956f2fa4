# Nobody goes on alone against the evidence

## The problem

Disks that were once all the voters agree with each other, so they elect a leader however far the cluster has gone on since.
The guarantees said that this took the loss of the machine's record too, and that nothing else could show it. Both were wrong:
two old disks ignored their records ([B901](bugs/b901-two-old-disks.md)), and a sole one ignored flags that named three members ([B902, B903](bugs/b902-flags-ignored.md)).

## The rule

A voter that has evidence of a larger or later cluster says so in its reports, and no unanimous election is held until the evidence is answered, or an operator accepts the risk.

| Evidence | It counts while | It outlasts a reboot |
|---|---|---|
| The record knows of a committed entry | no voter present has a log that reaches it | Yes, if it also shows other voters: the disk is marked as old |
| The folder is empty or another history's, and the record shows other members | no voter present has that entry, or has begun another history | No |
| A learner has applied more than any voter holds | that is so | While the learner is heard |
| The flags name members that the roster never had | those are two, or as many as the voters that they name | With the flags |
| One of an even number of voters has logged a promotion | that learner is absent | Yes |
| A peer has shown a later roster to one of one or two voters, whose log lacks the change | it has not caught up | Yes: the disk is marked as old |

A mark on one disk of three is a minority, so it stops nothing by itself. But any replica [stores the roster that it has heard of](bugs/b1023-three-former-voters.md), and its elections wait for those voters.

## Options

| Option | Why not |
|---|---|
| Count a folder that has gone back as emptied | One record among three old disks would then stop nothing. And a member that comes back to a machine with a newer disk can seem to have gone back. |
| Any change of the flags is evidence | kubeadm rewrites them to name the member alone. |
| Any stranger in the flags is evidence | Three members whose flags were edited ahead of a replacement could not recover from a power cut. [Two are evidence](bugs/b1023-three-former-voters.md). |
| Believe the flags only with `existing` | B903's flags say `new`. |
| Keep former members' addresses in the roster | Addresses are used again, so the commonest case would stay as unclear. The rule counts former members instead. |
| Listen for longer | It was 10 s for an emptied sole founder whose record showed peers. A cut can last longer. That wait is gone: the founder now waits until it is called, or for `init` or `accept-risk`. |
| A second record, on another disk | Not built. A container or a hardened unit has no such disk, and a restored machine takes it back too. |

`model/doubts.pml` checks that no minority goes on against its record or current flags, and that the true voters never wait. Each of its six planted bugs is caught.
`sim.TestSeedsWithEvidenceOfALaterCluster` does the first to the real code.

## What no rule can do

Each proof gives two runs that a replica cannot tell apart. It must serve in the first, so it serves in the second.
The first and the third assume that a cluster may grow with its flags unchanged. [It no longer may](outgrowing.md).

**An old sole voter, with no record, its first flags and no call.** In the first run a cluster of one loses power at time t, and boots later. In the second it grows after t, the founder's disk goes
back to t, and it boots cut off. The disk, flags, memory, clock and messages are the same. The only way out is to refuse the first, which makes every reboot of a cluster of one need an operator.
The same holds for two or three former voters together. [A later attempt](bugs/b1630-calls-after-a-reboot.md) found that "no call" needed no cut, and mended that.

**The same with changed flags, if the disk remembers as many removed members as the flags have strangers.** In the first run the flags were edited while those members were there, and the cluster shrank
before its next start. In the second they were added again under their old names and addresses. Other names could be told apart, if the roster kept them.

**Founders that are all empty, and have no records.** That is a first start. A sole founder that others can reach already needs `init` for this reason. To ask it of the rest would break every start with etcd's flags.
Founders whose records show only each other also found again, on purpose: nobody is left who has the first cluster.

**A machine restored with its memory,** if no peer [heard it get further](bugs/b1631-restored-with-its-memory.md#what-no-rule-can-do).

**A majority of old disks, with no records.** With the minority old or lagging too, that is a power cut at the time of the copies.

Three folders from a trial, started as three of five founders, also go on as the cluster of three. That is a choice, and not forced: they are a majority of the five, so no second cluster can be founded beside them.
Without their records they wait, as the flags name two strangers.

A restore to one member also waits if the flags name more. It could be excused, as the folder has only just been restored. But so has a copy that was taken then, and is put back after the cluster has grown.
The manual of `cae2f07e` says to start with the restore's own `--initial-cluster`, so nothing that follows it waits.

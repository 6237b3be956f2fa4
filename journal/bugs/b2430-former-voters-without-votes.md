# B2430: former voters that have been removed can go on as a second cluster (open)

**Found by** looking for the mistake of [B2301](b2301-emptied-minority-founds.md) and [B2302](b2302-old-founder-answers.md) elsewhere. The manual had it as advice about removed machines. It has been shown in the simulator only.

**How it shows.** A, B and C found a cluster. B and C are replaced. All three machines then reboot on copies of their first disks, or on empty ones with their first flags, and nothing else reaches them.
They elect a leader, serve the past, and take writes that the cluster never has. Only A is a voter by then, so this is a minority of the voters, though it takes two removed machines too.

**Cause.** [The rule on growth](../outgrowing.md) asks for new flags before a set becomes a minority by additions. It does not ask before a removal. The same fault through swaps alone is fixed: [B2560](b2560-swaps-left-former-voters-a-minority.md).

## Why no rule that leaves replacements alone can mend it

In one run, the three lose power at time t, and boot later. They must go on. In the other, B and C die after t and are replaced, and then all three boot from their disks of time t, cut off. If nobody has changed a flag, the disks, flags, memories and messages are the same.
So any fix must refuse the second replacement until an operator has restarted A with other flags. Each replacement leaves another former set, so the same holds for every later one.

## An attempt

[The patch](../data/b2430-refuse-the-removal.patch) refuses such a removal until the oldest voter's flags name the voters that stay. It has these three stories, with three voters in the simulator.

| Story | Result |
|---|---|
| The one above | The old disks wait, so the bug is gone. |
| Six machines are replaced in turn | Five of the six removals were refused. Tools that replace a control plane's machines through etcd's API cannot change a survivor's flags, so they would stop at the second. |
| The second machine to be replaced is dead | Three of four voters run, and one of those must be restarted. Nothing was answered meanwhile. If it lost its record, as a new pod does, the cluster still waited a minute later, for an empty stand-in or `accept-risk`. |

So a routine repair would become an outage, and would lead operators to the one command that may lose writes. The bug needs two machines that were given up to start again, on old or empty disks, together with a third, and cut off. The patch was not kept.

A held swap differs in two ways: the operator is told at once, while all is well, and a swap that waits stops nothing.

| Option, not built | Why not |
|---|---|
| Refuse only the removal of a live member | It still stops those tools, and leaves the bug to the usual case. |
| Keep a second record, outside the data folder | A container has no such place, and a restored machine takes it back too. |
| Call removed members | That would stop such a cluster once a cut has ended. But their addresses are used again, and it would not help during the cut. |

## Lesser cases of the same kind

- Both of two founders' disks are copied between `init` or a restore and their first election. Those copies found a cluster again.
- An operator takes back the flags that a growth or a swap asked for. Only a former sole voter notices that.
- Under release 0.6.0, a cluster shrank to one and grew again, or grew or swapped beside standbys. Its roster does not show that, so finalizing asks for no flags.

**What limits the harm.** One machine's record, or one call from a present member, stops them. `existing` on any one founder stops the empty disks. The intact members never take their log.

**Test.** `sim.TestFormerVotersThatHaveBeenRemovedDoNotGoOn`, which is expected to fail.

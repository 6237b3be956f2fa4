# B2430: former voters that have lost their votes can go on as a second cluster (open)

**Found by** looking for the mistake of [B2301](b2301-emptied-minority-founds.md) and [B2302](b2302-old-founder-answers.md) elsewhere. The manual had it as advice about removed machines. It has been shown in the simulator only.

**How it shows.** A, B and C found a cluster. B and C are replaced, or are swapped for standbys. All three machines then reboot on copies of their first disks, or on empty ones with their first flags, and nothing else reaches them.
They elect a leader, serve the past, and take writes that the cluster never has. Only A is a voter by then, so this is a minority of the voters, though it takes three machines of five at once.

**Cause.** [The rule on growth](../outgrowing.md) asks for new flags before a set becomes a minority by additions. It does not ask before a removal or a swap.

## Why no rule that leaves replacements alone can mend it

In one run, the three lose power at time t, and boot later. They must go on. In the other, B and C die after t and are replaced, and then all three boot from their disks of time t, cut off. If nobody has changed a flag, the disks, flags, memories and messages are the same.
So any fix must refuse the second replacement, or the second swap, until an operator has restarted A with other flags. That was weighed, and not built.

| Where it would refuse | Why not |
|---|---|
| At the removal | It comes at every replacement after the first, since each leaves another former set. A dead machine is then the usual reason, so A's restart leaves two of four voters, and stops the cluster. And a disk excuses as many strangers in the flags as it has removed members, unless the flags name all its voters, which would then have to include the dead. |
| At the swap | A slow voter would keep its vote until an operator came, which is what standbys are there to prevent. |
| At the addition of the standby | Every cluster of three with two standbys would need a round of restarts to be set up. And that stops only empty disks, since a disk that has run with the flags is not doubted for them. |

Calling removed members would stop such a cluster once a cut has ended. But their addresses are used again, and it would not help during the cut.

## Lesser cases of the same kind

- Both of two founders' disks are copied between `init` or a restore and their first election. Those copies found a cluster again.
- An operator takes back the flags that a growth asked for. Only a former sole voter notices that.
- Under release 0.6.0, a cluster shrank to one and grew again, or grew beside standbys. Its roster does not show that, so finalizing asks for no flags.

**What limits the harm.** One machine's record, or one call from a present member, stops them. `existing` on any one founder stops the empty disks. The intact members never take their log.

**Test.** `sim.TestFormerVotersThatHaveLostTheirVotesDoNotGoOn`, which is expected to fail.

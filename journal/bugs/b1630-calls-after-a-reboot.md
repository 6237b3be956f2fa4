# B1630: a sole voter's old disk stopped listening before its members called

**Found** by checking the premise of [the proof](../evidence-of-a-later-cluster.md#what-no-rule-can-do) that an old sole voter cannot know. It assumes that no member reaches it, which the manual took to mean a partition.

**Cause.** The replica listened for 200 ms, and members redial every 50 ms. But that holds only if the port refuses them. A machine that is down drops their packets, and TCP repeats a call after a second or two.
A machine that is put back from an image has always been down.

**How we knew.** A founder grew to three, and was then started ten times on its old disk with no record. Packets to its peer port were dropped for 4 to 5 s before each start, and never afterwards.

| Listens for | Starts in which it went on alone |
|---|--:|
| 200 ms | 6 of 10 |
| The longest time between two calls, and 200 ms: 3.25 s | 0 of 10 |

**Fix.** It listens for the longer time if it has a used folder, no record, and a peer address beyond loopback. Two former voters did not listen at all, and now do as one does.
**Cost:** such a cluster of one or two serves 3 s later after a reboot. A first start, a restart and a cluster on loopback are as quick as before.

This is no guarantee, and none rests on it. A partition, or a name server with an old address, can outlast any wait.

## Options for the rest

| Option | Why not |
|---|---|
| After a reboot, a sole voter that others could reach waits for an operator | It is the only complete rule. But every control plane that kubeadm makes begins as such a member, and would then stay down after each reboot, where etcd serves. |
| Declare at the founding whether the cluster may grow, and wait only if so | kubeadm needs both by default: it reboots a sole member, and adds others later. A later declaration goes back with the disk. |
| Keep a counter in a TPM or in firmware | A virtual machine's goes back with its image, and a container has none. |
| Have members dial afresh every 200 ms | Every dead member would cost that for good, and a name's or a neighbour's cached failure would still hide the machine for a second. |

**Test.** `steadyhand.TestARebootedFoundersOldDiskWaitsForALateCall` fails without the fix.

## An independent attempt to break it

It was read, and not run again. The proof holds: the two runs have the same disk, flags and messages. A replica with no runtime folder has no record, so it waits the 3 s at every restart, and not only after a reboot. Nothing else was found.

# B590: a replica that forwarded passed off its peers' hashes and health as its own

It began with [forwarding](../forwarding.md), was found by reading, and was shown on real processes behind a narrow link.

- HashKV of a revision that the replica lacked returned a peer's hash, under this replica's ID. A comparison of members would agree, whatever this one held.
- It answered a read and listed the alarms, which is all that `etcdctl endpoint health` asks.
- So did an emptied replica, while it was still copying the state. A script that replaces disks in turn would go on to the next, and so lose a majority. Promise 5 says that it catches up before it answers.
- The lab is such a script. It took a read to show that a disk was whole again, and that no replica was stuck.

**Fix.** Hashes and alarms are never forwarded, and a run forwards nothing until it has served. The lab lists the alarms too.

**Cost.** A client with one endpoint is refused while that replica starts, as before forwarding.

**Tests.** `steadyhand.TestAReplicaThatForwardsBorrowsNoHashAndNoHealth` and `steadyhand.TestAnEmptiedReplicaForwardsNothingWhileItCopies`. Both failed first.

# Where the time goes

## The question

On one machine of 32 cores, the generators, the emulated wires and the replicas share processors. There [most slow calls were late in the `client` stage](gate-with-the-owners.md), and we could not tell our own delay from the generators'.
With a machine for each replica and for each generator, how much of the main job's p99 is ours, in which stage, and what breaks first when the load rises?

**The smallest cluster that answers it** has five replicas of 8 cores, four generators of 6, and a checker of 4. [Smaller ones](machines-in-zones.md) left the generators and the replicas short of processors, which is the doubt that this is to remove.

The planned runs are the main job on disks of 24 GB and of 8 GB, each beside `dd9a6d4a`; one run without faults; and three ramps of the load. [The scripts](data/where-the-time-goes) were rehearsed on one machine.
A run is void if any machine loses over a core to its host in the healthy period, or a replica does later, or if the p99 of a plain UDP echo passes 15 ms in the healthy period. Void runs are reported too.

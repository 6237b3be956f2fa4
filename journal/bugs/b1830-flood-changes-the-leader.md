# B1830: a flood of puts changed the leader

## The problem, and how we knew

With no fault but [a flood of puts](../write-path.md), followers found the leader silent for 14 to 56 ms, and replaced it. They were right: nothing leaves a replica until its step ends.
We logged every step of over 9 ms, with its phases, its thread's processor time and its page faults. There were two kinds.

- **A step did all that was due.** A leader that had waited a few milliseconds for a core found several megabytes to propose and thousands of calls to answer. That took 15 to 40 ms, during which as much again gathered.
  Only clients' new calls had a slice. Keeping more entries with the state loop made this worse, and the leader then changed in three floods of three.
- **The heap grew into memory that the host had yet to supply.** Steps of 15 to 33 ms had under 1 ms of processor time and one or two faults, in the first half second of load.

## The fix

A leader proposes one full entry in a step, and what is left is due at once. The loop takes the results of entries for 0.5 ms, as it does clients' tasks. That also bounds the entries that it decodes to replace them.
Slicing the results of reads too cost a flood of gets 5 to 17%, so those are left out.

Three replicas were flooded for 4 s on a very busy machine, with each build in turn:

| | Steps of over 20 ms | The longest, ms | p99 of the flood, ms |
|---|---|---|---|
| Two entries with the state loop | 54, 71, 36 | 86, 54, 57 | 692, 1,154, 895 |
| Up to 32 | 87, 102, 87 | 90, 98, 95 | 2,682, 1,551, 1,410 |
| Up to 32, and bounded steps | 67, 23, 26 | 60, 37, 57 | 939, 798, 603 |

Only one of those nine runs changed its leader, in the second row. So they show shorter steps, and do not prove fewer changes.
`replica.TestALeaderLogsOneFullEntryInAStep` fails without the first bound. The slice for results has no test of its own.

## What is left

The second kind remains. A leader that stops for its host is slow like any other, and replacing it costs a few milliseconds.
The heap's memory is touched ahead, but by a goroutine that looks every 50 ms, so a load that begins at once outruns it. Touching it all at the start would cost every idle replica that memory.

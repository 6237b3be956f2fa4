# B751: a process that was busy with other work had its calls paced

**Problem.** The [pacer](../cheaper-client.md) held calls whenever the process used 70% of its processors, though it can save only the time that packets take.

A process with four processors kept three spinning, while a few callers put in a closed loop to three replicas on loopback. The host was busy. These are puts a second, in three alternating rounds.
In the first round the process mostly got under 70% of its processors.

| Callers | `8f1d38b1` | Paced | Fixed |
|--:|---|---|---|
| 2 | 647, 1,296, 1,256 | 842, 1,029, 1,139 | 1,222, 1,213, 1,399 |
| 4 | 1,454, 2,341, 2,665 | 1,525, 1,758, 1,802 | 2,277, 2,397, 2,847 |
| 12 | 3,640, 5,966, 7,297 | 3,122, 5,071, 4,802 | 5,555, 7,376, 7,029 |

Gets were alike. In an earlier series, against a build with only the pacer off, the worst loss was 55%.

**Fix.** Calls are paced only while the process uses at most 150 µs of processor time for each call of all its clients. The generator for which pacing was made uses 57. It has not been timed again.

Recognizing a closed loop, by a call that begins as another ends, was weighed and not built. A little work between calls would hide the loop, and a fast open one would pass for it.

**What is left.** A closed loop of under 16 callers, fast enough to be within that limit, is still paced.

**Test.** The case "busy with other work" of `client.TestCallsWaitToShareAPacketOnlyInABusyProcess` fails without the fix. Its other cases now count other clients' calls, so that each still turns on its own condition.

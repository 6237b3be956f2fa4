# B450: unread watches could take all of a relay's memory

**Problem.** A sink always accepts a response, and counts only up to its own limit. The response that fills it is the source's to count. A replica does that, and a relay did not.
It was found by reading, when a gRPC watch's responses were given one account. One connection then opened 1,500 watch streams on a key of 1 MiB, each from its revision, and read nothing.

| Relay | Highest resident size |
|---|--:|
| `861b0a1` | 1,778 MiB |
| With handlers and pools | 1,579 MiB |
| Fixed | 281 MiB |

**Fix.** `feeds/unread.go` counts such events against shares of 128 MiB. A stream whose holder has no room leaves its replica before it takes them, and reads the history when there is some.
As at a replica, a stream that has not read for 10 s ends while others wait, but only if its holder has more than an equal part.
`TestUnreadLargeEventsShareALimitAndNoneIsLost` failed without it.

**Rejected.**

- Counting in the sink, and ending a stream that finds no room. The sink cannot tell that 15,000 streams share one response, and would end readers in a burst.
- Charging each stream its fraction of a shared response. Once the others have read it, the last holds the whole for next to nothing.
- Charging the first stream until the last has read. An honest client would pay for another's. So the charge moves on to a stream that still holds the events.

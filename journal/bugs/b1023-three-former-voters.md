# B1023: three former voters forget a call, and pass over flags that name five

It is open.

**Found by** an independent attempt to break the fixes for B901 to B903, on real processes.

**How it shows.** Three grow to five while one of the three is down. The other two of them reboot on old disks, and the two newcomers are down. The three elect a leader, give stale reads, and acknowledge writes that the cluster will never have.
They do so even if their flags name five, or a newcomer had called them before their last restart.

**Cause.** A roster that was only heard of is not stored. And flags count only if they name as many strangers as voters.

| Attempt | Why it was not kept |
|---|---|
| Mark the disk as old at a call, as among one or two voters | Among three, a member that was only away lacks the change too. It would count as a lost disk, and a true minority of those would then need an operator. |
| Count any stranger in the flags | Three members that are all restarted with a fourth in their flags, and keep no records, would stop. |

Both were dropped by reasoning. **Left to try:** store the version of the newest roster heard of, beside the term and vote. That changes the log's format.

**Test.** `sim.TestThreeFormerVotersRememberThatTheyWereCalled`, which is expected to fail.

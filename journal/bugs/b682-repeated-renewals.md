# B682: late answers multiplied a fleet's renewals

**Found by** [`lab relays`](../relay-health.md#at-full-size) on a machine that gave it half the cores that it needs. It lost 18,597 leases, and yet had 2.19 million renewals answered in 222 s. A clean run has 1.15 million in 168 s.

**Cause.** etcd's Go client renews a lease of 15 s every 5 s, but every 500 ms while it has no answer. Workers with a credential each share no set, so each repetition was a command of its own.
Once answers were half a second late, the load grew, by up to ten times. This module's client already held such repetitions back.

**Fix.** A stream holds a renewal that repeats its last, while that is unanswered and under 2 s old. Those held go as one command, with the next answer or the next renewal that is not held. A stall of 6 s now brings 3 commands and then one more, where it brought 12.

To answer them from the first's result would save that one. But a renewal holds for a TTL from when it was sent, so it needs a later commit. To hold them without limit would space a lease's commits by the whole delay.

With this fix and [B683](b683-logins-repeat-bcrypt.md)'s, a run that was held to 12 cores lost 20 leases. It also had fewer threads, so this fix's own gain is **not measured.**

**Test.** `etcdapi.TestRepetitionsOfAnUnansweredRenewalAddLittleLoad`, which fails without the fix.

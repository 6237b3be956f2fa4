# Leaving TCP's retransmission timeout alone

**Problem.** With under 1% loss on the leader, its connections stall one at a time for 200 ms. Each stall is seen by one
follower, so no majority accuses the leader, and the follower is convicted of being behind.

**Tried** (fb7903c, removed in 492c113): Linux 6.15's socket options for an 11 ms least timeout and an 8 ms delayed
acknowledgement, on peer connections. One run each of `mixed` traffic at 20,000 a second, with a healthy p99 of 4.5-4.8 ms:

| Loss on the leader | Kernel's timeout: recovery, settled p99 | Short timeout |
|---|---|---|
| 0.3% | 500 ms, 9.8 ms; followers wrongly convicted three times | 0, 5.0 ms |
| 1% | 600 ms, 4.6 ms | **8,250 ms, 12.7 ms** |
| 10% | 100 ms, 4.5 ms | 100 ms, 7.0 ms |

It shrinks each stall until the detector cannot see it, but p99 still can. A fault that is plain gets cured sooner than one that
is half hidden, and the options are missing from most kernels in use, so we removed it. The better answer, not built, is to
accuse on the kernel's count of retransmissions, which shows any loss at once; the short timeout would then be pure gain.

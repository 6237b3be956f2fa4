# B640: a leader whose link was only just wide enough kept its place

**How it showed.** Once the leader [sent fewer appends](../wake-ups.md), its narrowed link in `peak-bandwidth` was nearly full, and no longer overfull. p99 stayed at 2.5 times healthy, and recovery took 1.8 s, against a limit of 1.

**Cause.** Such a queue wanders. Replies took 0.4 to 8 ms, and each prompt one cleared the evidence. The link was hardly ever full for the 20 ms that its meter needs.

| Rule: replies are late for over 15% of the time, and | Recovery, seeds 1 to 3 | |
|---|---|---|
| (no such rule) | 1.8, 0.6, 1.0 s | |
| the link is full | 1.7, 0.1, 0.8 s | too rare |
| data has waited for the link in the last second | 0.7, 0.1, 0.3 s | changed the leader twice in `narrow-links-unspread`, where all links are alike |
| **besides, another link carries as much without that** | 0.7, 0.1 s (two seeds) | kept |

Late replies alone were not tried, since a leader that is merely busy has them. Making the leader send less still, by spacing rounds of reads, changed nothing.

**Limits.** With pauses, seed 1 takes 0.9 s. A leader that sends more than any peer is not found by this rule. It has run only in the simulator. [B435](b435-nearly-wide-enough.md) is still open.

**Test.** `scenario.TestAFaultAtPeak` fails without the rule, and `TestABacklogDoesNotFloodTheLeadersLink` without its last condition.

# B1221 and B1222: faults that all links share

**Found by** an independent test of slowness, on five real replicas.

## B1221: probes filled links that were all narrow

**How it showed.** With every link at 2 Mbit/s and 20 calls a second, 144 calls failed and 7 of 40 leases were given up. etcd was unharmed.

**Cause.** Under any load, reports and echoes take half a megabit a second for each peer. They slowed down only if one end had a verdict, and a fault that a quorum shares brings none.

**Fix.** They keep the idle pace while a quorum's replies queue for longer than that pace, or a quorum's links have lately been full at a slow rate. The first rule alone keeps the links full, and the second needs Linux.

**Result.** In one real run, on a busy machine, no call failed and no lease was lost. The median was about 200 ms, and the leader changed 15 times in 34 s, where it had 7 times.
In the simulator, failed writes of 600 went from 41 to 0 at 2 Mbit/s, and from 591 to 8 at 1 Mbit/s. The idle pace and urgent reports need about 0.6 Mbit/s for five replicas, so that is where the links are simply too narrow.

**Cost.** Meanwhile a pause is noticed up to 45 ms later.

**Test.** `sim.TestProbesDoNotFillLinksThatAreAllNarrow`, which failed without the fix.

## B1222: with loss on every link, most replicas convicted themselves

**How it showed.** With 15% of all packets between replicas lost, three or more sent etcd's clients away at once, for 28 s.

**Cause.** Loss was compared with the last 20,000 packets, so for a long time all accused all. Each kept two verdicts, and always its own, since old words count only at the accused.

**Fix.** A link is accused of loss only if it also loses twice what a quorum's do in their present spells. An old word counts only if its author had convicted the accused, which it does to a minority at most.
With the second change alone, three replicas still did for a third of a simulated run at 10%.

**Result.** In one real run, never more than two. Each replica reaches its own verdicts, so three can overlap briefly: for 100 ms in eight simulated runs of 20 s.

**Test.** `sim.TestLossOnEveryLinkHasNoMajorityCallItselfSlow`, which failed without the fix.

# Zones

**A zone is a name that a member gives itself, and that the leader logs. It only breaks ties, and slowness overrides it everywhere.**
The one hard rule is that no swap gives a zone a quorum.

## The problem

Swaps could gather three of five votes in one zone, whose loss would then stop the cluster. Clients drew their replicas at random, so two calls in three crossed zones, and clouds charge for that.
And an operator who wanted the leader beside the scheduler had to move it back by hand after every fault.

## Where a call goes

These options were reasoned about, and only the last was measured.

| Option | Why not |
|---|---|
| Only the caller's zone, while any replica there is healthy | Both connections of a quiet client could be in one zone, whose replicas often go slow together. Every hedge would then wait for a dial. |
| Break exact ties only | A relay always has calls outstanding, so it would hardly ever see a tie. |
| The first connection in the zone, the second elsewhere, and a call elsewhere counts as four | Chosen. A replica that stops answering still stops getting calls, with no timer. |

Simulated, with five replicas in zones of two, two and one, and 30,000 commands a second from clients spread evenly. Each row is one run.

| | Calls in their own zone | Busiest replica over the mean | Healthy p99 | Recovery when a zone of two freezes; is 20 ms late |
|---|--:|--:|--:|--:|
| Clients without zones | a third, by chance | 1.23 | 9.0 ms | 100 ms; 200 ms |
| With | 99% | 1.59 | 9.0 ms | 100 ms; 100 ms |

So the cost is balance: the replica that is alone in its zone takes a third of the calls. The simulator's clients are as far from every replica, so it cannot show the time that is saved.

Relays are not in the list of members, so a client learns each one's zone from its notices. Endpoints of unknown zones sort before those known to be elsewhere, and the usual rebalancing then tries each once.
The first version never looked for a second zone if its first two endpoints were both in its own. A test with 100 seeds found that.

## The donor

A healthy follower in the same zone is asked first. A standby also has to go back to it after a pause, or it would be fed across zones for good.
**The first version went back whenever that follower looked suitable, and 7 of 55 seeds never finished a catch-up.** It seems that the follower refused entries that it no longer had, the fetcher turned to the next, and was sent back at once.
It now goes back at most once in 5 s, whatever the cause, and 400 seeds pass.

## The leader's zone

| Option | Why not |
|---|---|
| Prefer the zone when a slow leader's successor is chosen | It would save a second change. But the zone's other replica is the likeliest to share the fault, and recovery is what matters. |
| Return after a fixed time of health | A replica may be slow only while it leads, and would then take the lead and lose it for ever. |
| A healthy leader elsewhere hands over, after a wait that doubles | Chosen. Failover knows nothing of zones. |

With a first wait of 2 s, a replica that was slow whenever it led did so 7 times in five minutes. The first wait is the delay before a swap, which saves a setting.
The zone is kept with the settings for swaps, so it needed no command of its own in the log, and outlasts a restore.

**A bug that a test found.** A new leader could act before it had noticed its own election, and hand the lead straight back. The count now belongs to one term.

## Warnings

`status` warns of a zone with a quorum, and still exits with 0. The chart names zones by itself, so a cluster in one zone would otherwise never be healthy.
A swap may add to a quorum that a zone has already, since refusing would cost the slack and protect nothing.

## The chart

Standbys are further pods of the replicas' StatefulSet. With a second one, Kubernetes would update a pod of each at once, and both might be voters.
That takes the same flags for all, hence `--initial-standbys`. Plain Jobs add them, since `helm --wait` would run a hook only once they were ready.
The containers were run under runc. No API server has seen these Jobs, and no kubelet the zone's label.

## Without zones

The digests of 36 seeds, 12 each of the plain kind, with swaps and with upgrades, were the same before and after.

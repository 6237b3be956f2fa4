# Scripts that set the order of messages

Every guard around Raft now has a script that fails without it, and `scripts/planted-bugs` keeps checking that. Working out what one
guard was for uncovered a way to lose a committed write, which is fixed. [docs/internals/raft.md](../docs/internals/raft.md) lists the guards and scripts.

## The problem

Five guards could be deleted together while 4,800 seeds of `TestSeeds` and 800 with changing members passed. A sixth was missed by the seeds
that two cores ran. The scripts show why. To make a vote for an earlier run matter takes two lost disks, two campaigns by one
replica in one term, and a vote that is delayed past all of it. The simulator delays a message by 2 s at most.

## Choices

These were reasoned, not compared.

- **A small harness of its own, and not the simulator.** The simulator draws latencies, syncs and turns of the loop at random, so a script would
  depend on its seed. Here nothing takes time unless the script says so. The replicas, stores, logs and checkpoints are the real ones.
- **Outcomes, and not transcripts.** Raft's own scripts record every message. Ours would be mostly reports, and would change with each
  change to the health policy. A script names only the messages that it holds or drops.
- **A script that waits for a message fails if there is none**, so that it cannot quietly stop testing anything. That is not enough: one
  first draft passed with its guard removed, because a wiped replica had caught up before the old request reached it. Hence the planted removals.
- **Assertions follow `testing.Testing()`**, and not a build tag that someone could forget. So servers that tests start as real processes run without them.

## The bug: a campaign that a unanimous election did not end

A unanimous leader counts its electors' acknowledgements at once, even from an emptied disk. The argument was that every possible candidate is
among the voters, so no forgotten vote is still of use. The model agrees, but it has fixed members.

1. r3 leads r1 and r2, and promotes the learner r4. All have the entry, but only r3 and r4 know that it is committed.
2. r4 campaigns twice, and has r3's vote in term 4. It needs three of four. Its request to r2 is delayed.
3. r3 is wiped and r1 restarts. The three that believe they are the voters elect r1 unanimously, in term 3.
4. r1 and r3 commit a write, and a client reads it.
5. r2, which lacks the write, gets the old request and grants it. r4 leads without the write.

Only one disk is lost. `campaign-older-than-unanimous-vote` printed `UNSAFE: r4 leads without an entry that was committed in an earlier term`.

| Option, by reasoning | Why not |
|---|---|
| Commit by a quorum of both rosters while a promotion is pending | Two quorums of six may share only two voters, and both may have lost their disks. |
| Commit first only when every elector has acknowledged | An elector that restarts can then never acknowledge, so the leader needs a further rule for giving up. |
| Voters refuse anyone who was not asked, until it has an entry of that term | If the unanimous election fails, the only replica that can win may be refused for good. |
| Such a voter warns candidates, which count it only in a campaign begun after the warning | Chosen. It costs at most one campaign for each warning, and usually none, since a pre-vote's answer carries it too. |

The first version of the rule had a gap, which a review found. A voter warned only after a request addressed to its present run, but a
confirmed voter grants one that is meant for an earlier run too, and is counted. One late report makes a candidate send such a request.
`unanimous-vote-by-another-run` printed the same `UNSAFE` line, with one disk lost. Any unanimous request now starts the warning.

The spin model still does not cover changes of members, so this rule rests on the argument at `voterWarning` and on its scripts.

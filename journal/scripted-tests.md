# Scripts that set the order of messages

Every guard around Raft now has a script that fails without it, and `scripts/planted-bugs` keeps checking that. Working out what one
guard was for uncovered a way to lose a committed write, which is fixed. [The tables below](#every-departure-and-guard) list the guards and scripts.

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

## Every departure and guard

[The manual](../docs/internals/raft.md) explains the departures and the main guards. These tables have all of them, with their functions and tests, at cluster version 4.
A bare name is in `internal/core/replica`, and the others begin with their package. A message is *forged* if the replica makes it up for its own Raft node, and a *laggard* is a follower that is catching up.

### Departures from the library's contract

| What is done | Where | Why it is safe | Script |
|---|---|---|---|
| Raft is told that entries are stored before they are synced. | `storeAppend` | `MsgAppResp` and `MsgVoteResp`, to itself as to others, wait for every earlier record. So only durable copies count towards a commit. | `storage-acknowledged-before-sync` |
| A rejection is sent before the sync. So is a forged first `MsgAppResp` in each term, and after each rejection. | `answerAppend` | A rejection only makes the leader send more. The acknowledgement covers only entries that are committed and synced here, so it is as true after a crash, in any term. | `early-acknowledgement`; `sim.TestAReplicaWithASlowDiskKeepsUpAcrossAChangeOfLeader` |
| An append of entries that the follower reports having is replaced by an empty one that follows them. A laggard that has caught up is sent appends that Raft had already released. | `skipKnownEntries`, `resumeAppends` | Both describe the leader's own log in its own term, so Raft could have sent them. If the report was wrong, the follower rejects them. | that simulation; `scenario.TestABacklogDoesNotFloodTheLeadersLink` |
| An append that begins before the commit index loses the entries up to it. | `raftnode.Node.Receive` | What is left is an append that the leader could have sent, and Raft checks it as usual. | `scenario.TestTwoSlowDisksStallNobody` |
| The empty entry with which Raft begins a term may be given data, a tag. | `tagElection` | That is done before the entry is stored or sent, and Raft shares it by pointer, so every copy is the same. | `sim.TestSeedsWithForks` |
| `MsgVote` waits for the disk, though Raft releases it at once. | `drainRaft` | It is only delay. Without it a candidate could win, crash, and win the same term again. | `votes-wait-for-sync` |
| Raft is told that entries are applied before they are. | `drainRaft` | The replica applies them from its tail, and trims only what it has applied. Raft sees no change of configuration in the log, which is all else that it uses the applied index for. | `entries-applied-from-the-tail` |
| `Storage` has only the log's tail, and never a snapshot. | `memlog.Log` | Raft then sends a laggard only heartbeats, whose commit index is capped at what it has acknowledged. | `catch-up-restarts-replication` |
| A `MsgApp` is forged in the leader's name, with entries fetched from a follower. | `raftnode.Node.AppendCommitted` | They were committed in the donor's term or before, so a leader of that term or later has them, and could have sent this. | `fetched-entries-under-old-leader` |
| A `MsgSnap` without data is forged in the leader's name. | `raftnode.Node.SkipTo` | The same, and the state is already in the store and on the disk. | `copied-state-under-old-leader`, `catch-up-restarts-replication` |
| An empty `MsgApp` at index 0 is forged in the leader's name. | `raftnode.Node.RepeatAck` | Raft changes nothing, and acknowledges its commit index. | `acknowledgement-on-confirmation`, `leader-mistakes-follower-for-laggard` |
| A `MsgAppResp` from itself is forged, to raise the term. | `raftnode.Node.RaiseTerm` | Any replica may become a follower in a later term at any time. Raft does so, and then ignores the message. | `unanimous-term-is-new`, `leader-hears-of-later-term` |
| A rejection of index 0 is forged in the name of a follower, while a long message is crossing between it and the leader. | `raftnode.Node.CountActive` | Raft finds it stale, and only counts the follower towards `CheckQuorum`, on which no read relies. | `long-message-is-a-sign-of-life` |
| A heartbeat with a later commit index is forged in the leader's name, and its answer is dropped. | `raftnode.Node.CommitTo` | A quorum has that entry of this term on disk, no change of roster is pending, and the leader's reads wait for it. | `far-follower-commits-first` |
| A `MsgTimeoutNow` is forged. | `raftnode.Node.CampaignNow` | It skips the pre-vote and the voters' lease, which protect only availability: no read relies on a lease. Logs are compared as usual. | `forced-campaign`, `leader-replaced-without-its-help` |
| Only a leader calls `Tick`. A follower calls `ForgetLeader` and `Campaign` by its own timer. | `stepElection` | Safety depends on no timing. Raft's random timeout could not be replayed. | `followers-never-tick` |
| Votes are kept from Raft until every voter has granted one. | `election.Driver.CountVote` | It is only delay. | `unanimous-election-needs-everyone` |
| `ApplyConfChange` is called for a roster heard from a peer, ahead of the log and several changes at once. No change is proposed to Raft as such. | `raftnode.Node.Configure` | Only committed rosters are passed on, and a quorum of a roster's voters holds the entry that made it. No vote or acknowledgement from before is counted under it. The leader logs one change at a time, and nobody campaigns whose log is two changes ahead of its roster. | `roster-ahead-of-log`; `replica.TestNoCampaignByARosterThatIsTwoChangesOld` |
| The context of a heartbeat, which is Raft's private count of read rounds, is decoded. | `readindex.Rounds.HasStarted` | It is used only to drop an answer. Were the encoding to change, reads would stop, and the script would fail. | `read-needs-a-later-heartbeat` |
| Messages are dropped on purpose: repeats, a fenced leader's, a laggard's entries, and appends that there is no room for. | `sendRaft`, `receiveRaft` | Raft allows any loss. | `repeats-are-dropped`, `leader-replaced-without-its-help` |
| A follower's log may get shorter, when its disk goes back. The leader's `Match` never does. | `rejoin.Process` | The process takes no part until it holds a later entry than any that it ever acknowledged, unless [its record and a quorum](resume.md) show that its log is no shorter. | `unconfirmed-replica-ignores-leader` |
| A heartbeat loses its commit index, unless it is for this process and that process counts. | `sendRaft`, `receiveRaft` | A lower commit index is always safe. Raft's rests on `Match`, which may be another live process's. | `sim.TestSeedsWithSecondRuns` |
| The errors of `Step`, `Propose` and `Campaign` are ignored, and Raft's logging is discarded. | `raftnode.Node` | Each error is a message or proposal that was dropped, and its sender tries again. The logger still panics. | `messages-that-raft-would-trust` |

### Guards

`scripts/planted-bugs` removes each guard whose script has a patch in `internal/harness/sim/testdata/planted`, and requires that the script then fails. The last column is what the script then shows.

| Guard | Where | Script | Without it |
|---|---|---|---|
| A `ReadReply` must be for this process. | `receive` | `read-reply-for-earlier-run` | A stale read. |
| The leader's reads wait for what it has released to far followers. | `direct.Agent.notice` | `far-follower-commits-first` | A stale read. |
| A poll waits for all that its voters have on disk. | `direct.tally.Confirm` | `poll-waits-for-what-voters-hold` | A stale read. |
| A poll counts only voters of its own term. | `direct.tally.Count` | `poll-counts-one-term` | A stale read. |
| A vote must be for this process. | `election.Driver.CountVote` | `vote-for-earlier-run` | A leader lacks an acknowledged write. |
| A unanimous request must be for this process. | `election.AsksUnanimously` | `unanimous-request-for-earlier-run` | Two leaders in one term, and a stale read. |
| A campaign is void if the roster changes. | `election.Driver.CountVote` | `roster-changes-during-campaign`, `roster-changes-during-unanimous-vote` | Two leaders in one term; a leader lacks an acknowledged write. See below. |
| A leader adopts no roster from a peer. | `receiveRoster` | `deposed-leader-hears-of-roster` | A deposed leader acknowledges a write, at an index that holds another. |
| A campaign does not count a voter that has voted unanimously since it began. | `election.Driver.Warning` | `campaign-older-than-unanimous-vote` | A leader lacks a write that has been read. |
| A confirmed voter gives that warning even if the request was for an earlier process. | `election.Driver.Voting` | `unanimous-vote-by-another-run` | The same. |
| Fetched entries need a leader of the donor's term or later. | `fetcherHost.Append` | `fetched-entries-under-old-leader` | A deposed leader commits and acknowledges a write, at an index that holds another. |
| So does copied state. | `fetcherHost.Install` | `copied-state-under-old-leader` | A follower acknowledges entries that it does not have. See below. |
| A replica takes up its donor's term before it installs copied state. | `fetcherHost.Install` | `copied-state-from-forgotten-term` | It waits for ever for a leader of a term that the donor has forgotten. |
| A leader gives up a copy of state, or reads its own disk again if nobody can complete it. | `catchup.Fetcher.reviewCopyAsLeader` | `elected-before-copy-arrives`, `elected-amid-copy`, `elected-amid-copy-by-bare-majority` | It waits for ever for a donor, and its peers for it. |
| A follower that is told it is beyond the leader's tail, and is not, repeats its acknowledgement. | `correctLeader` | `leader-mistakes-follower-for-laggard` | A new leader sends it nothing, it has nothing to fetch, and no entry ever commits. |
| An early acknowledgement covers only what is synced. | `answerAppend` | `early-acknowledgement` | A follower acknowledges an entry that a crash would take from it. |
| An unconfirmed process ignores the leader. | `receiveRaft` | `unconfirmed-replica-ignores-leader` | A stale read. |
| It does not vote in an ordinary election. | `election.Driver.IsEligible` | `unconfirmed-replica-does-not-vote` | A leader lacks an acknowledged write. |
| It sends no acknowledgement. | `sendRaft` | `acknowledgement-on-confirmation` | It acknowledges what it has fetched. |
| It is confirmed only once what it has caught up on is durable. | `rejoin.Process.LogIsDurableTo` | `confirmed-only-once-durable` | It serves and votes too soon. |
| A rejoin entry with a rejoin mark admits its process only within its own term. | `rejoin.Process.mayEnterAt` | `rejoin-entry-of-earlier-term` | A process serves, though an earlier one may have passed its rejoin mark. |
| Only a process that is still confirmed campaigns as a successor, or takes an ordinary vote. | `replacement.Replacer.Step`, `election.Driver.CountVote` | `ousted-successor` | A superseded process leads, and committed entries are lost. |
| A unanimous election does not admit a process that has since left its term for a later epoch. An entry must name it. | `rejoin.Process.NoteLeader`, `rejoin.Process.MayAdmitElector` | `elector-leaves-failed-risk` | A working leader stops serving, or a process is confirmed without its rejoin marks. |
| A unanimous election's term is new to every voter. | `election.Driver.PlanUnanimous` | `unanimous-term-is-new` | One replica leads a term twice. |
| A campaign that rests on `accept-risk` is void once that lapses, or a missing voter returns. | `election.unanimousVote.riskIsOver` | `lapsed-risk-late-vote`, `risk-overtaken-by-return` | A write is lost though every member is back. |
| The report of an `accept-risk` carries its deadline, on the recipient's clock. | `election.Driver.riskDeadline` | `lapsed-risk-late-report` | The same. |
| A term from after an `accept-risk` stops a replica that hears no quorum of its own. A vote or a leader in it ends the trust in this process. | `rejoin.OthersLeftForLaterEpoch`, `rejoin.Process.NoteTerm` | `later-era-ends-trust` | It goes on serving a history that the others are giving up. |
| A heartbeat may not commit beyond the log, nor an acknowledgement go beyond it. Only the eight types of message that replicas exchange reach Raft. | `receiveRaft` | `messages-that-raft-would-trust` | A panic; a write acknowledged with one copy. |
| A request for a read index stands in for a heartbeat's answer only if its sender and the leader are a quorum. | `readindex.Leader.IsSeconded` | `seconded-read`, `seconded-read-among-five` | A stale read. |
| A follower on an old disk has forgotten its vote, and does not stand in for a heartbeat's answer either. | `secondedTerm` | `seconded-read-after-roll-back` | Not tried. |
| A removal counts only members that have acknowledged an entry since the request. | `reconfig.Planner` | `removal-needs-acknowledgements` | Not tried. |
| The answer to a heartbeat must name a read round that has begun. | `receiveRaft` | `read-needs-a-later-heartbeat` | A read that no quorum has confirmed; a panic. |
| A piece of catch-up, and an invitation to campaign, must be for this process. | `receive` | `messages-for-earlier-run` | It acts on them. |

Two of these are a second line of defence, as far as we can tell.

- **The roster, in a unanimous election.** That script loses two disks of five, which were two of an earlier three. That is beyond
  [the promise](../docs/recovery.md#while-the-members-change), and has to be: the candidate could as well have heard of the roster just after the last vote, when the guard
  does nothing. It saves the write when the news does come in time.
- **Copied state.** The false acknowledgement could commit the old leader's entries only as part of a majority in its term. That
  majority would include someone who elected the new leader and then lost its disk. Such a process acknowledges nothing until it is
  confirmed, and the guard on fetched entries keeps it from being confirmed under the old leader. The guard stays, since Raft's own
  proof rests on acknowledgements being true.

### Two processes of one member

A member's earlier process may be alive when another is admitted. The entry that admits the second works like a change of the voters, and takes effect when it is logged.
**`rejoin`**'s `superseded.go` states the rules. `model.TestTwoRunsOfAMemberMakeOneMajority` and `sim.TestSeedsWithSecondRuns` check them.
They also cover the guards on a vote's process and on a new term, so the planted bugs for those two remove both.

## The commands

A script is blocks of commands. After each block come `----` and all that it must print. Replicas are real, and are called `r1`, `r2` and so on;
`r1` leads at first. Messages and syncs take no time, and clocks move only in `run`, `trickle`, `await` and `elect`. Reports are stripped of
accusations and detours are made direct, so that no script depends on those policies. After every step Raft's safety properties are checked, and a
breach prints a line that begins `UNSAFE`.

| Command | Does |
|---|---|
| `cluster size=N [tail-bytes=N] [batch-bytes=N] [window-bytes=N] [replacement] [far] [unnamed] [unmarked]` | Founds a cluster. With `replacement`, followers may replace an unfit leader. With `far` they bypass it, as distant ones do. With `unnamed`, unanimous campaigns name no newcomers, and with `unmarked` messages show no progress mark, so that a script can test another rule alone. |
| `hold`, `drop`, `pass` *filter* | Says what becomes of messages sent from now on. The latest rule that matches wins. A filter is any of `from=`, `to=` and `type=`, each with one value or `(several,values)`. A type is Raft's, or a field of `wire.Message`. |
| `isolate r1 r2`, `heal` | Cuts those off from the rest; ends all rules. Held messages stay held. |
| `deliver [any]` *filter* | Delivers the oldest held message that matches, which must exist; or all that do. |
| `inject from= to= type= [set=(field:value)]` | Delivers a Raft message that nobody sent. |
| `restart`, `wipe`, `save-disk`, `roll-back`, `hang-disk`, `resume-disk` *replicas* | Restarting loses what was not synced. `roll-back` restarts on the saved disk. |
| `stop-clock`, `start-clock` *replicas* | A replica whose clock is stopped handles messages, but never times out. |
| `move-leader from= to=`, `shut-down r1`, `accept-risk r1`, `add-member r1 [learner]`, `promote r1 r4`, `remove r1 r3` | An operator's request to `r1`. |
| `run 100ms`, `elect r2` | Lets time pass; does so until `r2` leads, losing the others' pre-votes. |
| `await held` *filter* `[count=N]`; `await answers`, `serving`, `leader`, `voter`, `level` *replicas* | Lets time pass until then. |
| `trickle 2s from= to=` | Lets time pass, while the recipients are told that a long message from that sender is still arriving. |
| `put r1 value [times=N]`, `get r1` | A write or a linearizable read of one key. Its answer is printed whenever it comes. |
| `leaders`, `serving`, `applied`, `voters r1`, `held` *filter* | Prints who leads, who serves, the key in each store, and so on. |

    go test ./internal/core/replica -run Scripts/vote-for-earlier-run -v -messages   # with every message and log line
    go test ./internal/core/replica -run Scripts -script-seed 7                      # other timeouts, which must not matter
    scripts/planted-bugs script-vote-for-earlier-run

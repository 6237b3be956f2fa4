# Dividing sessions, and skipping a command

**Conclusion.** When sessions, kept results or stubs reach their limit, whoever holds the most loses their oldest, and a crowded-out
session raises only its own user's floor. A command that kills the replicas is named by them, and skipped with a flag.

## Sessions

**Problem.** A user with no permissions could open 100,000 sessions. That forgot everyone else's, and raised the one `born` floor, so
other users' retries and new clients' first writes failed. Seventy unacknowledged results of 1 MiB did the same to kept results.
`store.TestAFloodOf*` failed in those ways before the change. The options were reasoned about, not measured.

| Option | Why not |
|---|---|
| A fixed quota for each user | A fleet of 40,000 workers is often one user, and should be able to use what is free. |
| Refuse new sessions when full | A flood would then stop its user's honest clients for five minutes, and everyone's with authentication off. |
| Floors by a hash of the session's ID | A flood with random IDs raises them all. |
| A list by use for each user | Every command would update it, which is the cost that [sessions.md](sessions.md) removed. |

So each user has a tree of its sessions, which changes only when one opens, closes or changes hands, and the same sweep as the whole table.
A heap finds the heaviest user. None of that is exported: it follows from the sessions, and ties are broken by number.

**A floor for each user must still refuse every copy.** Three ways round it had to be closed, and
`TestACrowdedOutWriteStaysRefusedWhenUsersChange` has each. A sender who names no user is held to the highest floor of all. A deleted user's floor
becomes everyone's, since it may come back with a new ID. And a session that another user has reopened does not lend its lower floor.
Giving up the highest sequence number used to forget the session, which was a second way to raise everyone's floor.

**A wrong guess** was that old checkpoints only had to stay readable. After an upgrade each replica replays the old log from a different
checkpoint, so old entries must also be applied by the old rules. Each new entry therefore says that it divides the limits.

**What remains** is in [security.md](../docs/security.md). Without users, bounded memory cannot both refuse every old copy and admit every old first
write, when a flooder looks like any other client. Also, a user whose oldest stub is in a door's lent session makes that session give up its lower numbers.
Another's write is then refused as forgotten only if it was lost and sent again while 262,144 stubs went by.

## Skipping

**Naming the command.** A panic can say it, but a kill for memory cannot. A mapped file costs a few stores for each command, and the kernel keeps
it. Used all the time, it would let a stalled disk stop the loop, through the page fault after each writeback. So it is used only for the entries that were
in the log at the start. The price is one more death before the name is known. Shared memory was the other option, but a restarted container may lose it.

**Skipping it.** Rewriting the logs would break Raft's rule that an index and a term identify an entry. A log entry that orders the skip cannot be
reached, since it comes after the command. So it is a flag, and the skip is recorded in the replicated state: the hash then differs on a replica that ran the
command, and copies of the command are skipped too. That check is made at ticks, so it exposes a wrongly told replica but does not prevent its first answers.

## The exact rules

[The manual](../docs/security.md#sessions) has what a user sees. These are the rules behind it, at cluster version 4.

A **session**, which holds the results kept for retries, belongs to the first user who uses it. Anyone else, even root, is refused, until that user is deleted and the results with it.
That refusal is `Aborted` and not "permission denied", since the owner's attempt may have run. A Go client whose credential becomes another user's opens a new session by itself.
Make the client's name in a [request identity](../docs/etcd.md) hard to guess, or another user could take it first. If a deleted user's certificate repeats a write
that succeeded, it is told so, or at worst that it may have. A write that was denied stays denied, whatever is granted later: to try again, use a new identity.
The session from which a replica lends identities is that replica's alone, with authentication on or off.

Sessions and kept results have limits that all share. Once one is reached, whoever holds the most gives up their oldest, so a user within an equal share
loses nothing. Of results, unless one party has half the room, the oldest go first among all who are over their share, and never the newest 2 MiB. A result counts against its sender even in a session that a replica has lent. A user whose sessions are crowded out finds its own old
commands refused as forgotten, and nobody else does, until that user is deleted or authentication is turned off. An identity is its user's: once its
session is gone, another user who sends the same one makes a new write.

With authentication off, the log tells clients apart only by their sessions. A session is then sure of half an equal share of the results, and a flood of new sessions
displaces itself before any that has been used at two different times. A client that floods on purpose can imitate that, and it still raises
the one floor that all share: a new client's first write is refused as forgotten if some 50,000 sessions were opened since it last heard from the cluster.
Steadyhand's client and the relay then send it again with a newer index, if the replicas can tell that no copy ran. It still fails if a copy was lost meanwhile, or if its caller named it.
No write ever runs twice. Where clients cannot be trusted that far, turn authentication on.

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

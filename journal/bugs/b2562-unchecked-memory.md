# B2562: a flipped bit in an index or a number can reach an answer (open)

**Found by** listing what the fixes of [B1503](b1503-flipped-bit-in-memory.md) and [B2561](b2561-damaged-lease-right-or-result.md) do not check.

**How it shows.** One bit of a key's version is flipped in a replica's memory. A transaction that compares the version takes the wrong branch there, and that replica answers so.
If the transaction writes, the replicas' hashes differ, and the replica stops answering in about half a second. If it only reads, nothing notices until the key is read or exported.

| Not checked as it is used | What damage can do |
|---|---|
| A key's version and revisions, in a comparison or a list of keys alone | A wrong result. |
| The store's revision and other counters, and a session's numbers | A wrong header, or a retry that is refused or runs again at that replica. |
| The indexes of keys, leases, sessions, users and roles, and the queue of expiries | Something that exists is not found, or a lease ends early at that replica. |
| A password's hash, a token's key, and a permission beyond its first 256 bytes | Chiefly a wrong refusal. |
| The root role, in a check outside the store, as for a backup | A call is allowed or denied wrongly, until the store next judges that user. |
| Requests, entries and answers on their way through a process | Anything. |

## Why it is open

The first row could be closed by a second checksum in each record. That is 8 more bytes for every version of every key, which replicas count against their memory. To use the present one would hash a value that the comparison is not charged for.

The last rows cannot be closed in one process: a bit can flip after any check, and the indexes are made of pointers. It would take a quorum's comparing every answer, so that each call waits for the slowest of three state loops.
Error-correcting memory covers all of it, at no cost in time.

**Test.** `store.TestAComparisonDoesNotActOnADamagedVersion`, which is expected to fail.

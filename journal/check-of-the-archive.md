# A check of the archive

**The replay was right in every comparison. What chose the moment was not:** one replica's wrong clock could make `--at` give another state, or make retention remove the whole past.
That and six lesser faults are [B2070 to B2076](bugs/b2070-the-archive-and-wrong-clocks.md), and are fixed. No secret was found in an archive.

The verdicts are model-labelled, by a checker that wrote none of the archive, but did write those fixes. It began at `26e6fa37`, on real processes on loopback, on a machine with a load of over 100. So nothing here is a timing.
[Its scripts](data/check-of-the-archive_test.go.txt) run as tests of `cmd/steadyhand`. Those for clocks need a build that shifts the times in `node/archiving.go`, which a proxy does in the committed tests.

## The mixed run

Three voters have authentication on. Sixteen workers use Steadyhand's client and etcd's, directly and through a relay. They put, delete, run transactions, abandon and renew leases, give up on locks, write where they may not, and exceed three quotas.
Two archivers write to one encrypted archive, with a backup every 9 s. A third writes to a plain one, with one backup, so that its whole log must replay.

Meanwhile 12,000 keys are twice deleted in one call, a standby is added and swapped in, and a member is removed. A password and a permission change, and authentication goes off and on.
The leader is frozen for 3 s, the history is compacted, a replica restarts, one archiver is killed and another is frozen.

It ran once with tokens that last 3 s, and once with JWTs: about 23,500 revisions and 15,500 acknowledged puts each. In each, 49 revisions were compared key for key with a client's watch, and with the put that was acknowledged there, if any.
They were the newest, those around the large deletions, and 40 at random. Eight of the 49 were also restored as running clusters. Both runs had the fixes of B2070 to B2073.
An earlier run of 109,000 revisions verified too, and then stopped on a mistake in the script.

| Promise | Check | Result |
|---|---|---|
| A restore equals the cluster at that revision, with transactions, leases, users and quotas whole. | The mixed run | Kept for keys. Every entry's hash matched in both archives, and a restored cluster had its logins and quotas. **B2072:** users who were added after the revision's write came and went with the backups. |
| It resumes after a kill, follows changes of leader and members, and two do no harm. | The mixed run; two archivers killed by turns, in SeaweedFS and in a folder | Kept, with no gap. |
| `--at` includes no later write. | A backup's replica a minute behind; the log's replica a day ahead for a second | **B2070 and B2071.** A clock that is behind at the log's replica or the archiver still breaks it, as the manual now says. |
| Retention never removes what a kept moment needs. | A backup's replica 200 hours behind | **B2070: it removed everything.** |
| The same | `--keep 2s` with two archivers, and 92 reads of the oldest and the newest revision | Kept. 55 were right, and 37 of the oldest were refused, two of them as damage. The newest moment never failed. |
| `verify` proves the archive, and `list` fails if objects are missing. | The same run | **B2076.** After its fix, `verify` passed 33 runs of 33. `list` also reported damage once in 46 times, probably as its listing was overtaken by a deletion. That was [B2120](bugs/b2120-a-listing-of-the-archive-was-overtaken.md). |
| `status` shows the newest restorable moment. | A clock ahead; the folder moved away | **B2071 and B2074.** |
| Moments in a gap are refused. | The author's test, and reading | Kept, but for **B2075**. |
| Histories are never joined or guessed between. | A copy that ran beside its original, and then a second restore, all archived to one place; the author's tests of `accept-risk` and of old disks | Kept. Ambiguous moments ask for `--history`, and a revision inside the jump is refused. |
| A missing, cut, altered or foreign object is an error. | Segments exchanged within a history and between two; two histories' folders exchanged; the author's test of each object | Kept. Each error named the object. |
| `--put-back` overwrites nothing, and can be repeated. | Two at once on 61,100 keys, while a client wrote 1,000 of them | Kept. They created 60,100 between them, and all 1,000 were the client's. |
| It puts back any key. | Keys with NUL, 0xff, a newline, a leading dash, or of 100 KB; empty values; the largest value | **B2073.** A value within a few dozen bytes and a key's length of `--max-request-bytes` must still be put by hand. |
| An archive holds no token or password, and an encrypted one no key. | The mixed run's objects, searched for the password, a JWT's header and a key; the author's test of simple tokens | Kept. |
| No replica waits for it, or keeps log for it. | Reading; a frozen archiver; the author's tests of a frozen store and an unread stream | Nothing found. The cost to p99 was not measured again. |

## Worth knowing

- An archiver that restarts with another `--encrypt-to` takes no new backup. Until the next one, a restore needs both private keys, in one file. This was read, and not run.
- Encryption does not show who wrote an object. Whoever can write to the bucket can forge an archive.
- `--put-back` does not ask whether the cluster is the archive's own.

## Sidecars and zones

One run had five voters and two standbys in three zones, a tier of three relays, and four sidecars, two of them behind the tier. Sixteen writers used plain gRPC, with no retries.
In 14 rounds, two of the tier were frozen, or one restarted, or a zone was frozen for 6 s with one relay, or a zone's members were killed. [The scripts](data/check-of-sidecars_test.go.txt) are kept too.

| Promise | Check | Result |
|---|---|---|
| No call, lease or event is lost while one relay of the tier works. | 68,069 puts, each followed by a read of its version and of the newest acknowledged revision; four watches of all of them; four leases | Kept. No call failed or ran twice, no read was stale, and each watch had every event once. |
| The same | Every relay of a chain of three restarted in turn, under renewals | **B2077:** a relay that stopped with a call in doubt failed it at the sidecar. |
| No swap gives a zone a quorum. | Three asked for, two of them at once; a delay of 2 s during the faults | Kept. Two were refused, and none of the four swaps gave a zone a third vote. |
| A sidecar is not listed, and may name a zone that has no member. | `status`; the run | Kept. |

The leader's zone and clients' preference for their own were not judged, nor were `--lend-cert` and Unix sockets.

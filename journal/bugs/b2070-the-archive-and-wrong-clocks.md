# B2070 to B2076: the archive trusted each clock, and its own folder

[A check](../check-of-the-archive.md) found these. All are fixed, and no release had them.

| | How it showed | Cause | Fix |
|---|---|---|---|
| B2070 | With one replica's clock a minute behind, `--at` gave a later write. At 200 hours behind, retention removed the whole past. | A backup comes from another replica than the log, and took its time from that one alone. | It is never dated before the log that has been stored, nor a new span before the last. |
| B2071 | A clock was a day ahead for one second. `--at` then gave the state from before that, and `status` called a dead archiver's moment 0 ms old. | An archive's time never falls, so the wrong time stuck. | No time is later than the archiver's own clock when it arrives. |
| B2072 | `--revision N` lacked a user who was added after write N, although `list` showed that moment as revision N. After the next backup it had the user. | The replay stopped at the first moment of a revision, but began from the last backup that had it. | A revision means its last moment. |
| B2073 | One value near the limit on requests stopped every `--put-back` at the same place: 29 of 500 keys came back. | Its transaction is larger than the put was. | The others go on, and the command then fails and names it. |
| B2074 | The folder was moved away, as by an unmount. `status` went on naming a restorable moment, and nothing could be restored until the next backup, an hour later. | The archiver made the folder again, and wrote a log that followed nothing. | It looks for its backup before each flush, which is one small read, and begins again if that has gone. |
| B2075 | Found by reading: `--at` could answer for a moment in a gap, with an earlier state. | A span was stretched to the time at which its last backup had been read, which a slow store makes late. | Only the log says where a span ends. |
| B2076 | With `--keep 2s`, 31 of 46 runs of `verify` called a sound archive damaged. A long one would do so at any `--keep`. | Retention removed objects after they had been listed. | It lists again after a failure, and passes over what has expired meanwhile. A whole history that expires under it still fails it once. |

**Options for B2071.** Leaving a replica whose clock differs from the archiver's would stop all archiving when the archiver's is the wrong one. With the cap, an archiver's clock that is behind makes times early, and `status` fails once that passes a minute.
A time that is early still lets `--at` include later writes. Nothing can tell it from a late arrival, so the manual says so.

**Options for B2072.** The first moment of a revision would be the same for every member even while an idle cluster runs. But the manual's way to restore after a disaster would then silently bring back a password that had been changed.
Members that differ are at least told so.

**Tests.** `cmd/steadyhand/archivemoment_test.go`, whose proxy gives a replica a wrong clock, `archive.TestABackupsTimeCoversNoGap` and `archive.TestWhatExpiresDuringAVerificationIsNotDamage`.

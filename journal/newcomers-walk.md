# A newcomer's walk through the manual

**The newcomer was a model,** which had written none of the code. It had a fresh clone, the README, the user pages of `docs/` and the program's help, and read no source or journal until the walk was over.
It knew etcd, and had seen the project's guide to style and the list of steps below. A person would stumble in other places. [An earlier walk](new-user.md) covered an older release.

Everything ran once, in one network namespace on a very busy machine, so there are no timings here. No write was lost, and no answer was wrong. `scripts/test` was not part of the walk.

## What was tried

| Step | Result |
|---|---|
| The README's demo, and its Install section | They worked as typed. |
| Five replicas with TLS on both ports, users, and a standby | They worked, after merging two examples that did not match. |
| Quotas on bytes, keys and leases | Each refused the call that passed it, and named the limit. A rate was set, but not reached. |
| A put while three of five voters were frozen for 0.7 s | The log, `top` and `status --last-minute` all said `quorum 508 ms`, and named those three. |
| An encrypted archive in a folder, a deleted prefix, and `--put-back` | The keys came back, except one that had a lease, as the manual says. |
| `member leader-zone` | Leadership moved to the zone within 4 s, with a delay of 3 s. Under the machine's full load it had not moved after 40 s with the default delay of 30 s, and `status` said that it was waiting for a healthy voter. |
| `client.NewInZone` | One client began in its zone, and another settled there within 15 s. One in a zone without members worked as usual. |
| A swap that would give a zone a quorum | It was refused. |
| A sidecar on a Unix socket | It served `etcdctl`, JSON and the Python worker. It replaced the socket of a killed sidecar, and left a live socket and a plain file alone. |
| `--lend-cert` | A client without a credential had exactly the certificate's rights. A password took precedence, and a wrong one was refused. An address beyond loopback was refused too. |
| The health service, at a replica that was paused for 95% of the time | `steadyhand.NotSlow` failed, and recovered after the pauses ended. The default service passed throughout. |
| `steadyhandtest`, from another module | All five faults worked, and bad numbers and names were refused. The module used a `replace` line that pointed at the clone. |
| `scripts/release` | It built. None of the archive's 410 relative links is dead, anchors included, nor any of the repository's 2,911. |
| The Java worker | **Not run.** Maven's registry could not be reached, and neither Debian nor conda-forge has jetcd. The worker has still never been compiled, as the manual says. |

## What stopped or misled the newcomer

| What happened | What was mended |
|---|---|
| The example of TLS had three replicas, other names than the example of deploying, and no data folder or token. It made only one certificate of each kind. | The two examples now match, and the page says what to repeat. |
| With the manual's variables exported, `etcdctl --cert` died with a stack trace. | The manual says to change the variables. |
| `member add` printed the flags for a standby, but left out that it needs its own TLS flags. | It says so. |
| `top` lacked the standby's calls, since "every replica" did not seem to include it. | The manual names standbys. |
| `status` showed `probation`, `no answer` and `no news`, which no page explained. Nor did any explain the log's "changed how etcd's own clients are treated". | The page on monitoring does. |
| The archive's example had no step that made a key. The commands that get keys back lacked `--identity`, so they failed on the archive that the page had just made. | The examples now run in order. |
| `--put-back` without a moment put back nothing and succeeded, since the newest moment is after the deletion. | The manual and the help say to choose an earlier one, and so does the command when it finds no keys. |
| `archive verify` printed just what `archive list` does, and "Put back 2; others created 0 meanwhile" was a riddle. | Both say their result plainly. |
| One page said that a sidecar "can hold the certificates". With `--cert` alone, the worker got "user name is empty". | That page links to `--lend-cert`, which now has an example and names the error. |
| The Python worker was denied, since no page said which prefixes it uses. | Its page names them. |
| A sidecar's log showed `caller=:2`, and blamed the `network` for a login that the replica never answered. One put had three lines in the audit logs, where the manual allowed two. | The manual explains all three. |
| An empty zone cleared the setting, a mistyped subcommand succeeded, and errors were wrapped in gRPC's codes. | [B2200 to B2202](bugs/b2200-slips-on-the-command-line.md) are fixed. |

## Sentences that had to be read twice

About thirty were rewritten, with their facts kept. Most had a pronoun whose noun was a sentence away, or left out a verb that an earlier clause had. These were the worst:

- "For a quorum, that is all that had yet to answer."
- "If all that it knows have left, and their certificates have expired or been revoked, start it on an empty folder".
- "An unmounted disk goes unnoticed before the first backup, and in a container unless the folder falls onto the data's disk."
- "jumps to the clock, and is refused if that is less than N away, as 1,000,000,000 is for 17 minutes after an earlier jump."
- "Its replica starts afresh once a running peer that heard it get further reaches it."
- "Both of the two, or one that has kept its record."

The plain forms are longer. With the new examples, the manual grew by about 470 words.

## What was left

- `status` ends with "the cluster is not in full health" even when it reached no replica, or only a relay. The lines above that say what happened.
- A member that has not started is shown by its ID, although `member add` was given its name. As in etcd, the cluster learns a name only from the member.
- `member add` accepts a name that is in use. That is meant for a replacement by a namesake, and other commands then ask for the ID.
- A bare path as a sidecar's `--listen-client-urls` is refused with an error that names only `http` and `https`. The flag's help shows `unix://`.
- The health service has no `List`, and a quota of one lease reads "limited to 1 leases".
- The README in a release's archive still begins with `go run`, although the archive has the program and no source.

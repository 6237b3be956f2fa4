# The manual, followed as written

Most pages were rewritten shortly before the code was frozen, and tests check little of them but links and names. So their commands were run on real processes,
from a fresh clone of `7fac2bf7`, in one network namespace with four cores and no load. Each step ran once. No data was lost, and no answer was wrong.

## What was run

| Page | Steps |
|---|---|
| README | The demo and its Ctrl-C; the installs; `serve`, put, get and `status`. The example ran from a module of its own, with a `replace` for the clone. |
| Operations | Five replicas; the probes; a sole member without and with `init`; a lost disk; `member replace`, `add` and `remove`; three of five back after SIGKILL, and again without their runtime records, which took `accept-risk`; a plain salvage, and two refusals. |
| Backups | Both ways to save; `--allow-stale`; a schedule with pruning; verify; restores with a jump, a bump and `--keep-revisions`; the keys' hash against `etcdctl endpoint hashkv`. |
| Moving from etcd | etcd 3.7.4 into three replicas, and back through `etcdutl`. The three dumps (see below) were equal. |
| Upgrades | From `-tags previous`: forward, back, forward, two refused finalizes, a finalize, and the old program's refusal. |
| Security | The OpenSSL commands; mutual TLS; users by certificate; a voided token; JWTs; a reloaded certificate and revocation list; a relay with TLS. |
| Relays | Two relays and three protocols; a frozen one in `status`; a watch across a SIGTERM. |
| Sizing | At nine tenths of each limit, a replica's `state_in_memory` limit holds 108, 755, 3,853 and 15,783 MB of values, at 1,180 bytes a key. The table says 100, 720, 3,700 and 15,000. The sums for disks, links and descriptors hold too. |

Not run: a salvage without a command that really kills, systemd, containers, the lab, `scripts/test`, and any figure of speed.

## From `e153f93`

Three replicas of `e153f93` got 44 revisions, with a deletion, a value of 945 KB, two leases, two users and a role, and authentication was turned on.
A *dump* has every key at four revisions, a watch from revision 2, the leases, users, role and auth revision, and an allowed and a denied read.

The dump was the same after the full stop (by SIGTERM, and in a second cluster by SIGKILL), through an old and a new relay, after the finalize, after a rolling restart,
and from the old backup and a salvage, each restored with `--keep-revisions`. The lease with a key kept its time, and an old token still worked. A folder that was tried with the new program beside old replicas opened with the old one again.
The old README's example ran against new replicas and relays, built with either client.

| Compared with `e153f93` | Differences |
|---|---|
| 33 commands, with 270 flags | `--skip-command` is gone. The defaults of `--history-bytes` and `--link-mbit` differ. The changelog has each step. `--max-command-cost` now rises with raised limits on requests. |
| A replica's metrics, and the fields of `status --json` | None is gone. |
| The exports of `client`, `api` and `routing` | None is gone. `api.MaxBodyBytes` is higher, as the changelog says, and `api.MaxClientFrameBytes` has another definition. |

A script also matched the commands, flags, scenarios, metrics and paths that the documents name against the program's help, a scrape and the tree. None was missing.
`TestRelativeLinksResolve` covers the links.

## What was corrected

| What happened | The manual now says |
|---|---|
| A certificate that every replica had revoked still wrote through a relay that had no list. With the list it did not. | Each relay needs its own `--client-crl-file`. |
| After the full stop, two of three waited for the third, since the old program leaves no runtime record. | Replace or remove a dead member beforehand. |
| `e153f93` refused a backup that the new program had made at version 1. | Save it with the old program. |
| `member add g` and then `member remove g` gave "no member has the name or ID". | Use the ID until it has started. Taking the name would be kinder, but the code was frozen. |
| The export refused `etcd.db`, which the import's steps had made, and `etcdutl` refused its flags. | Another name, and `--initial-advertise-peer-urls`. |
| The changelog gave `/livez` for a relay's liveness, and monitoring.md `/version`. With frozen replicas `/livez` took 4.6 s. | `/version`. |
| `auth enable` succeeded, but logged an error first. | Grant root its role. |
| Just after three puts, `top` said that no client had called. | A call can take a second to show. |
| Two relays on one host had one name in `status`. | Give `--name`. |

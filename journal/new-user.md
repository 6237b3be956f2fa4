# A new user's trial

Does it work for somebody who has only the repository? The trial began at `c80f152`, from a fresh clone, as a new ordinary user with
empty caches, and with only Go, git and Debian's base tools on the `PATH`. Everything was pinned to two cores of a machine that was
busy with other work, so the times are rough and no latency from it is a measurement.

## The README's two commands

The demo ran as that user and as root. A slow disk, CPU and network and a kill each drew the right verdict, and Ctrl-C left nothing.
Its five replicas held 1.4 GB after three minutes. `scripts/test` passed at the first try, in 24 minutes. As root only its `lab` stage was run.

| Seconds | lint | unit | sim | planted | cluster | race | model | lab | conformance | operator |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Only Go | 672 | 58 | 67 | 150 | 108 | skipped | skipped | 83 | 282 | 20 |
| Later, with gcc and spin | | | | | 396 | 84 | 52 | | | |

The first stage pays for compiling what the others use. That was `lint`, so eleven minutes passed before any test ran; it is now last.
Nothing was taken out, and the README says how long it takes. `vuln` was skipped for want of curl, and so was not tried.

## The examples

Those in the README and in operations, security, backup, etcd, monitoring, overload, lab and scale were run with the documents' own
addresses, inside a network namespace. Two users' runs of `scripts/release` gave the same bytes.

Some were scaled down. The lab's scenarios ran at 300 to 500 commands a second, the large ones with 5,000 keys or fewer and 40 or 50 clients.
`sweep` ran 5 of its 126 cells, and `--cores-per-replica 4` could only be seen to refuse two cores. The large delete had 350 keys against a limit of 100.
No lab run had a violation. `fleet`, `soak` and `long-writes` were not run, nor was Grafana. The systemd unit was only checked by `systemd-analyze`, as operations.md now says.

| Found | Changed |
|---|---|
| `status` on a removed replica said that there was no leader, and not that it was removed, as was promised. | It gives the replica's reason. |
| `status` on a relay said that there was no leader. | It says that it is a relay, and believes any member first. |
| A learner that had never started was listed as healthy. | It has "no news". |
| A replacement started without `--listen-peer-urls` waited for ever, and its log pointed at `member list`. | It warns that nobody can call it, and `member` names the flag. |
| `lab run --server etcd` without `--stock-client` hung for two minutes, and ended with "deadline exceeded". | It is refused at once. |
| With spin but no `cc`, the model's stage passed having checked nothing, and Go cached the pass. | The stage says that it was skipped, and is never cached. |
| Without root, `scripts/test` did not say that the lab had left faults out. | It does. |
| The JSON log spelled out an address as an object. | It is text. |
| The README's lock lacked two imports, and did not say where to get `etcdctl`. | Both are there. |
| security.md did not say how to make certificates, or which authority a client should trust. | It has commands for both, run as printed. |
| The import's example had no token, so a replica started as the README shows refused the folder. | It has one. |
| Clients "in any language" work; the lab has no TLS. | The README names those tested; lab.md agrees with `--secure`. |
| The default quota's cap of 8 GiB, and that `status` fails on a retired endpoint, were not written down. | They are. |

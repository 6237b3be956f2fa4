# etcd's own tests/common

**Of the 485 cases that etcd 3.7.4 passes, Steadyhand passes 315.** Of the other 170, 146 ask for auto-TLS or JWT, which it
does not have, and so never get a server. Twenty read etcd's debug log. Four expect a refusal that Steadyhand has no cause to give.
None of those shows a wrong answer. The suite runs in `scripts/test etcdsuite`, and every case must end as recorded.

| | Passed | Failed | Skipped by the suite | Not run |
|---|--:|--:|--:|--:|
| etcd 3.7.4 | 485 | 0 | 91 | 0 |
| Steadyhand | 315 | 174 | 67 | 20 |

[conformance/README.md](../conformance/README.md#etcds-own-suite) has the reason for each difference, and
[etcd.txt](../conformance/etcdsuite/testdata/etcd.txt) every case.

## The problem

Every check of compatibility had been written here, from our own reading of etcd, except Kubernetes' storage tests.
etcd's suite is an ordinary Go module, and with `-tags e2e` it drives any program named `etcd` through `etcdctl`.

## How it is run

- **A link, not a wrapper script.** The framework needs `etcd Version:` from `--version`, and "ready to serve client requests" in
  the log. Other people's scripts need the same, so the program now says both itself.
- **A process for each top-level test.** The first try used one process. `TestAlarm` timed out and left a goroutine, and the suite's
  leak check then skipped every other case. A list of expected failures alone would have called that a success.
- **A record of every case against etcd**, and not only of our failures, so that a case that is skipped or missing is noticed.
  A test that cannot start its cluster counts as each of the subtests that it would have run. Counted as it is printed, auto-TLS
  is 47 failures, which hides that it is 163 cases.
- **Each expected failure names its symptom**, so that a new fault cannot hide behind an old reason.
- **A network namespace for each process**, since the ports are fixed. Eight at a time took 83 s on a heavily loaded machine, and the
  tests' own times came to 395 s. Much of that is the suite's fixed sleeps. Where namespaces cannot be made, they run one at a time.

## What reading the failures found

| Failure | Cause | Now |
|---|---|---|
| 8 cases of `TestKVGetStream` | We refused a `RangeStream` with a sort target and no order, because etcd sorts each chunk on its own, which is wrong beyond ten keys. But refusing was not the only right answer. | It is sorted as a whole, and sent as one chunk. |
| 8 cases of `TestAuthority` did not start | `unix://` and `unixs://` were refused for clients, though the table of flags said "the same". | Clients can use them. Peers cannot, and the table says so. |
| `TestAuthAlarm`, once in three runs | After a refused write of more than a tenth of the quota, NOSPACE ended at the next tick if a tenth was free, though the write still did not fit. The test passed only when it was quicker than the tick. | The alarm lasts until that write would fit. Only quotas under 15 MiB were affected. |

Two groups could have hidden other faults, so each was run once more by hand:

- With `--auth-token` removed from the command line, six of the seven JWT cases passed. `TestAuthJWTOnly` signs its own token.
- With a process for each case of `TestAuthority`, 16 made their 100 puts over every form of URL, and failed only at reading the log.
  The other four need auto-TLS. That costs five seconds of waiting for each, so it is not repeated.

The auto-TLS cases are the third of three configurations of tests that pass in the other two, but for three that expect an early
change of members to be refused, and for one case of `TestWaitLeader_MemberStop`, which has configurations of its own.

## Limits

The replicas run with `--keep-stock-clients`, as in the other conformance suites. The suite's own deadlines are as short as five or
ten seconds, so a machine that stalls for that long fails it, with etcd too.

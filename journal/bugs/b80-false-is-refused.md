# B80: `auto-tls: False` stopped the program

**Found by** an independent test of the operator's procedures.

**How it showed.** A refused setting is let through when it is false, but `False` in the file, or `ETCD_AUTO_TLS=0`, stopped the program. etcd starts with both.

**Cause.** The value was compared with the text "false".

**Fix.** Such a flag is parsed as Go's own are, and in the file as YAML's, which also has `no` and `off`. The same report named four more values with which only etcd started:

| | Now |
|---|---|
| `--log-level` `dpanic`, `panic` or `fatal` | Nothing is logged |
| A negative `--quota-backend-bytes` | No quota; the memory budget still holds |
| `--auth-token-ttl 0` | The default |
| A space after a comma in a list | Ignored |

**Cost.** None.

**Test.** `etcdflags.TestLoad`, and `TestValuesThatEtcdStartsWithAreTaken` in `cmd/steadyhand`.
`TestBadFlags` required that a quota of `-1` be refused, and now requires that of `-1x`.

package etcdflags

// A rule says what becomes of some of etcd's flags, unless the program defines them itself.
type rule struct {
	// flags are separated by spaces. NAME? takes no value. In a refusal, NAME=VALUE is let
	// through with that value, as any is when empty or false: it then asks for nothing.
	flags   string
	refused bool
	why     string
}

// rules and differences together name every flag of etcd 3.7's server, and those of 3.4 to 3.6 that are still in use.
var rules = []rule{
	{flags: "heartbeat-interval election-timeout initial-election-tick-advance? pre-vote? raft-read-timeout raft-write-timeout",
		why: "replicas time each other, and replace a slow leader sooner than a timeout would"},
	{flags: "snapshot-count snapshot-catchup-entries max-snapshots max-wals",
		why: "checkpoints and the log are managed by their size"},
	{flags: "wal-dir", why: "the log is kept in --data-dir, so put that on the faster disk"},
	{flags: "backend-batch-interval backend-batch-limit backend-bbolt-freelist-type bootstrap-defrag-threshold-megabytes " +
		"stop-grpc-service-on-defrag? txn-mode-write-with-shared-buffer?",
		why: "there is no database file to tune or defragment"},
	{flags: "compaction-batch-limit compaction-sleep-interval", why: "history is freed a little at a time, with no pause"},
	{flags: "memory-mlock?", why: "memory is not locked, so run without swap"},
	{flags: "initial-corrupt-check?", why: "this is always on: a start checks every file that it reads"},
	{flags: "compact-hash-check-time compact-hash-check-enabled?", why: "this is always on: replicas compare their hashes as they apply the log"},
	{flags: "grpc-keepalive-min-time grpc-keepalive-interval grpc-keepalive-timeout",
		why: "clients may ping once a second, and TCP keep-alives find dead ones"},
	{flags: "socket-reuse-address? socket-reuse-port?", why: "a port can be listened on again at once, and is never shared"},
	{flags: "strict-reconfig-check? max-learners", why: "changes of membership are always checked, by fixed rules"},
	{flags: "unsafe-no-fsync?", why: "the log is always synced"},
	{flags: "feature-gates downgrade-check-time v2-deprecation", why: "these concern etcd's own releases"},
	{flags: "warning-apply-duration", why: "applying is one of the stages that --warning-unary-request-duration logs"},
	{flags: "logger log-outputs enable-log-rotation? log-rotation-config-json log-output log-package-levels debug?",
		why: "the program logs to standard error, for its supervisor to keep"},
	{flags: "enable-v2?", why: "only version 3 of the API is served"},
	{flags: "enable-lease-checkpoint? enable-lease-checkpoint-persist?", why: "a lease keeps its remaining time when the leader changes"},
	{flags: "proxy-failure-wait proxy-refresh-interval proxy-dial-timeout proxy-write-timeout proxy-read-timeout", why: "a replica is never a proxy"},
	{flags: "metrics", why: "there is one set of metrics"},
	{flags: "self-signed-cert-validity", why: "no certificate is made here"},
	{flags: "client-cert-file client-key-file", why: "a replica never calls its own client URLs"},
	{flags: "discovery-cacert discovery-cert discovery-key discovery-user discovery-password discovery-fallback discovery-proxy " +
		"discovery-dial-timeout discovery-request-timeout discovery-keepalive-time discovery-keepalive-timeout " +
		"discovery-insecure-transport? discovery-insecure-skip-tls-verify? discovery-srv-name", why: "there is no discovery of members"},

	{refused: true, flags: "proxy=off", why: "use `steadyhand relay`"},
	{refused: true, flags: "discovery discovery-endpoints discovery-token discovery-srv",
		why: "there is no discovery of members; list them in --initial-cluster"},
	{refused: true, flags: "force-new-cluster?", why: "use `steadyhand accept-risk`, or restore a backup"},
	{refused: true, flags: "auto-tls? peer-auto-tls?", why: "certificates that nobody checks protect little; supply your own"},
}

// differences says how flags that the program defines differ from etcd's: mostly not at all. A flag
// that is taken out of rules belongs here.
var differences = map[string]string{
	"name": "", "listen-client-urls": "", "initial-advertise-peer-urls": "",
	"initial-cluster-token": "", "watch-progress-notify-interval": "", "enable-pprof": "", "enable-grpc-gateway": "",
	"cert-file": "", "key-file": "", "trusted-ca-file": "", "client-cert-auth": "", "client-crl-file": "", "client-cert-allowed-hostname": "",
	"peer-cert-file": "", "peer-key-file": "", "peer-trusted-ca-file": "", "peer-client-cert-file": "", "peer-client-key-file": "",
	"peer-crl-file": "", "peer-cert-allowed-cn": "", "peer-cert-allowed-hostname": "",
	"cipher-suites": "", "tls-min-version": "", "tls-max-version": "",
	"distributed-tracing-address": "", "distributed-tracing-instance-id": "", "distributed-tracing-sampling-rate": "", "distributed-tracing-service-name": "",
	"corrupt-check-time": "each replica checks its own files, and replaces any that is damaged; zero means an hour, and not never",
	"log-level":          "", "initial-cluster-state": "", "auto-compaction-mode": "",

	"advertise-client-urls":             "defaults to --listen-client-urls",
	"config-file":                       "may also set Steadyhand's own flags",
	"cors":                              "allows no web page by default, where etcd allows all",
	"data-dir":                          "defaults to NAME.steadyhand; a folder of etcd's is refused",
	"auth-token":                        "a [JWT](security.md#jwts) from a login outlives changes to other users and to roles",
	"auth-token-ttl":                    "counts from the last use at any replica or relay, and [an open stream is a use](security.md#when-a-token-expires)",
	"auto-compaction-retention":         "five minutes by default, and always [within the memory budget](history.md)",
	"bcrypt-cost":                       "a cost out of range is an error",
	"max-concurrent-streams":            "16,384 by default, and if given also limits a native connection's watches",
	"max-request-bytes":                 "lowered, with a warning, to 32 MiB or a 48th of the memory budget",
	"max-txn-ops":                       "lowered, with a warning, to 16384",
	"peer-client-cert-auth":             "always on with https, which needs --peer-trusted-ca-file",
	"peer-skip-client-san-verification": "without it a peer's certificate must name a member's host, wherever it calls from",
	"enable-distributed-tracing":        "a span for each call, with one for each of its [stages](monitoring.md#why-was-a-request-slow), and no keys",
	"warning-unary-request-duration":    "logs the [stages](monitoring.md#why-was-a-request-slow) of up to four calls a second, renewals included, and counts the rest",
	"host-whitelist":                    "applies to the JSON API, with TLS as well as without",
	"initial-cluster":                   "founds a cluster of at most 7",
	"listen-client-http-urls":           "these and --listen-client-urls all speak every protocol",
	"listen-peer-urls":                  "no Unix sockets, which only clients can use",
	"listen-metrics-urls":               "also serves the console",
	"log-format":                        "text by default, and the messages are our own",
	"quota-backend-bytes":               "counts keys and values, not a file's size",
}

// sections gives the flags for the keys that etcd's configuration file nests. Each section has a
// prefix for its keys, and some keys have other names.
var (
	sections = map[string]string{
		"client-transport-security": "", "peer-transport-security": "peer-", "socket-options": "socket-", "discovery-config": "discovery-",
	}
	renamed = map[string]string{
		"allowed-hostname": "client-cert-allowed-hostname", "peer-allowed-hostname": "peer-cert-allowed-hostname",
		"allowed-cn": "client-cert-allowed-cn", "peer-allowed-cn": "peer-cert-allowed-cn",
		"discovery-discovery-token": "discovery-token",
	}
)

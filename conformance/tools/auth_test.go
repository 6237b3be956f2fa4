package tools

import (
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestEtcdctlUsersRolesAndAuth(t *testing.T) {
	ctl := newEtcdctl(t).with("--dial-timeout", patience.String()) // which also limits logging in
	ctl.fails(`root user does not exist`, "auth", "enable")
	ctl.says(`User root created`, "user", "add", "root:secret")
	ctl.says(`Authentication Enabled`, "auth", "enable")
	ctl.fails(`user name is empty`, "put", "app/a", "1")
	ctl.fails(`authentication failed`, "put", "app/a", "1", "--user", "root:wrong")

	root, app := ctl.with("--user", "root:secret"), ctl.with("--user", "app:first")
	root.says(`Authentication Status: true`, "auth", "status")
	root.says(`User app created`, "user", "add", "app:first")
	root.says(`Role writer created`, "role", "add", "writer")
	root.says(`Role writer updated`, "role", "grant-permission", "writer", "readwrite", "app/", "--prefix")
	root.says(`Role writer is granted to user app`, "user", "grant-role", "app", "writer")
	root.says(`^app\nroot\n$`, "user", "list")
	root.says(`^root\nwriter\n$`, "role", "list")
	app.says(`Roles: writer`, "user", "get", "app")
	app.says(`KV Write:\n\t\[app/, app0\) \(prefix app/\)`, "role", "get", "writer")
	app.says(`OK`, "put", "app/a", "1")
	app.says(`locked`, "lock", "app/lock", "--", "echo", "locked")
	app.says(`is healthy`, "endpoint", "health")
	app.start("watch", "app/a", "--rev", "1").prints("PUT", "app/a", "1")
	app.fails(`permission denied`, "get", "other")
	app.fails(`permission denied`, "user", "list")

	root.given("second\n").says(`Password updated`, "user", "passwd", "app", "--interactive=false")
	app.fails(`authentication failed`, "get", "app/a")
	root.says(`revoked from role writer`, "role", "revoke-permission", "writer", "app/", "--prefix")
	ctl.fails(`permission denied`, "get", "app/a", "--user", "app:second")
	root.says(`revoked from user app`, "user", "revoke-role", "app", "writer")
	root.says(`Role writer deleted`, "role", "delete", "writer")
	root.says(`User app deleted`, "user", "delete", "app")
	root.says(`Authentication Disabled`, "auth", "disable")
	ctl.says(`^app/a\n1\n$`, "get", "app/a")
}

func TestEtcdctlAndCurlOverTLS(t *testing.T) {
	if target.IsControl() {
		t.Skip("etcd's gateway does not take a certificate for a user")
	}
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path, err := etcdctl()
	must(err)
	ca, err := pki.New(t.TempDir())
	must(err)
	cert, err := ca.Issue("root", "127.0.0.1")
	must(err)
	flags := []string{"--log-level=debug"}
	for _, side := range []string{"--", "--peer-"} {
		flags = append(flags, side+"cert-file", cert.CertFile, side+"key-file", cert.KeyFile, side+"trusted-ca-file", ca.File, side+"client-cert-auth")
	}
	c := localtest.StartWith(t, local.Config{Replicas: 3, TLS: ca.Trusting(cert), Flags: flags})
	endpoints := c.Endpoints()
	identity := []string{"--cacert", ca.File, "--cert", cert.CertFile, "--key", cert.KeyFile}

	ctl := tool{t: t, logs: c.Logs, command: []string{path, "--endpoints", strings.Join(endpoints, ","), "--command-timeout", patience.String()}}.with(identity...)
	ctl.says(`User root created`, "user", "add", "root", "--no-password")
	ctl.says(`Authentication Enabled`, "auth", "enable")
	ctl.says(`OK`, "put", "a", "1")
	ctl.says(`(https://127.0.0.1:\d+.*){6}`, "member", "list")

	require(t, "curl", "curl", "--version")
	curl := tool{t: t, command: []string{"curl", "-sS", "--noproxy", "*", "https://" + endpoints[0] + "/v3/kv/range", "-d", `{"key":"YQ=="}`}}
	curl.says(`"value": ?"MQ=="`, identity...)
	curl.fails(`curl: `, "--cacert", ca.File)
}

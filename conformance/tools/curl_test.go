package tools

import (
	"fmt"
	"testing"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

// newCurl starts a cluster, and returns the URL of one replica.
func newCurl(t *testing.T) (curl tool, at string) {
	require(t, "curl", "curl", "--version")
	curl = tool{t: t, command: []string{"curl", "--silent", "--no-buffer", "--noproxy", "*", "--fail-with-body"}}
	return curl, "http://" + target.Steadyhand(t, target.Options{Gateway: true})[0]
}

func TestCurl(t *testing.T) {
	t.Parallel()
	curl, at := newCurl(t)
	curl.says(`"etcdserver":"3.7.4"`, at+"/version")
	curl.says(`"health":"true"`, at+"/health")
	curl.says(`^ok\n$`, at+"/livez")
	curl.says(`\[\+\]linearizable_read ok\n.*ok\n$`, at+"/readyz?verbose")

	watch := curl.start(at+"/v3/watch", "-d", `{"create_request": {"key": "YQ=="}}`)
	watch.prints(`{"result":.*"created": ?true.*`)
	curl.says(`"revision": ?"2"`, at+"/v3/kv/put", "-d", `{"key": "YQ==", "value": "MQ=="}`)
	watch.prints(`{"result":.*"value": ?"MQ==".*`)
	curl.says(`"value": ?"MQ=="`, at+"/v3beta/kv/range", "-d", `{"key": "YQ=="}`)
	curl.fails(`key is not provided`, at+"/v3/kv/put", "-d", `{}`)

	lease := curl.says(`"ID": ?"(\d+)"`, at+"/v3/lease/grant", "-d", `{"TTL": 600}`)
	key := curl.says(`"key": ?"([^"]+)"`, at+"/v3/lock/lock", "-d", fmt.Sprintf(`{"name": "bA==", "lease": %s}`, lease))
	curl.says(`"revision": ?"4"`, at+"/v3/lock/unlock", "-d", fmt.Sprintf(`{"key": %q}`, key))
}

func TestCurlWithAUser(t *testing.T) {
	t.Parallel()
	curl, at := newCurl(t)
	for _, call := range [][2]string{
		{"user/add", `{"name": "root", "password": "r"}`},
		{"user/grant", `{"user": "root", "role": "root"}`},
		{"role/add", `{"name": "locker"}`},
		{"role/grant", `{"name": "locker", "perm": {"permType": "READWRITE", "key": "bC8=", "range_end": "bDA="}}`}, // l/
		{"user/add", `{"name": "alice", "password": "a"}`},
		{"user/grant", `{"user": "alice", "role": "locker"}`},
		{"enable", `{}`},
	} {
		curl.says(`header`, at+"/v3/auth/"+call[0], "-d", call[1])
	}
	token := curl.says(`"token": ?"([^"]+)"`, at+"/v3/auth/authenticate", "-d", `{"name": "alice", "password": "a"}`)
	alice, lock := curl.with("-H", "Authorization: "+token), at+"/v3/lock/lock"

	curl.says(`"health":"true"`, at+"/health")
	curl.fails(`user name is empty`, lock, "-d", `{"name": "bA=="}`)
	curl.fails(`invalid auth token`, "-H", "Authorization: forged", lock, "-d", `{"name": "bA=="}`)
	alice.fails(`permission denied`, lock, "-d", `{"name": "eA=="}`)
	alice.fails(`permission denied`, at+"/v3/election/observe", "-d", `{"name": "eA=="}`)

	// Waiting takes a watch, which is made with her rights too.
	line := alice.start(at+"/v3/watch", "-d", `{"create_request": {"key": "bC8=", "range_end": "bDA="}}`)
	line.prints(`.*"created": ?true.*`)
	key := alice.says(`"key": ?"([^"]+)"`, lock, "-d", `{"name": "bA=="}`)
	line.prints(`.*"events".*`)
	waiter := alice.start(lock, "-d", `{"name": "bA=="}`)
	line.prints(`.*"events".*`)
	alice.says(`header`, at+"/v3/lock/unlock", "-d", fmt.Sprintf(`{"key": %q}`, key))
	waiter.prints(`.*"key".*`)
}

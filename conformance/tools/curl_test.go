package tools

import (
	"fmt"
	"testing"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

func TestCurl(t *testing.T) {
	t.Parallel()
	require(t, "curl", "curl", "--version")
	curl := tool{t: t, command: []string{"curl", "--silent", "--no-buffer", "--noproxy", "*", "--fail-with-body"}}
	at := "http://" + target.Steadyhand(t, target.Options{Gateway: true})[0]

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

func TestPython(t *testing.T) {
	t.Parallel()
	const python = "/usr/bin/python3" // the one that sees Debian's packages
	require(t, "python3-etcd3 and python3-etcd3gw", python, "-c", "import etcd3, etcd3gw")
	endpoints := target.Steadyhand(t, target.Options{Gateway: true})
	tool{t: t, command: []string{python, "testdata/clients.py"}}.says(`all well\n$`, endpoints[0], endpoints[len(endpoints)-1])
}

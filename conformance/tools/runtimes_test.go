package tools

import (
	"testing"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

// The clients in this file are built on protobuf runtimes other than Go's. Each script also runs against
// etcd, so a failure there is the script's own.

// onEachServer runs a test against etcd, a cluster and a relay. Each has three endpoints, which may be the same.
func onEachServer(t *testing.T, test func(t *testing.T, endpoints []string)) {
	options := target.Options{Gateway: true}
	for name, start := range map[string]func(*testing.T) []string{
		"etcd":       func(t *testing.T) []string { return target.Etcd(t, options) },
		"steadyhand": func(t *testing.T) []string { return target.Steadyhand(t, options) },
		"relay":      func(t *testing.T) []string { return target.Relay(t, target.Steadyhand(t, options)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			endpoints := start(t)
			for len(endpoints) < 3 {
				endpoints = append(endpoints, endpoints[0])
			}
			test(t, endpoints)
		})
	}
}

func TestNode(t *testing.T) {
	t.Parallel()
	require(t, "nodejs, and `npm ci` in conformance/tools/testdata/node",
		"node", "-e", "require('./testdata/node/node_modules/etcd3')")
	onEachServer(t, func(t *testing.T, endpoints []string) {
		for _, scenario := range []string{"headers", "election", "lock", "stm", "watch", "lease"} {
			t.Run(scenario, func(t *testing.T) {
				node := tool{t: t, command: []string{"node", "testdata/node/clients.js", scenario}}
				node.says(`all well\n$`, endpoints...)
			})
		}
	})
}

func TestPython(t *testing.T) {
	t.Parallel()
	const python = "/usr/bin/python3" // the one that sees Debian's packages
	require(t, "python3-etcd3 and python3-etcd3gw", python, "-c", "import etcd3, etcd3gw")
	// The empty name is the default, which is compiled: C++ or upb, by the package's version.
	for name, implementation := range map[string]string{"default": "", "pure": "python"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command := []string{"env", "-u", "PROTOCOL_BUFFERS_PYTHON_IMPLEMENTATION"}
			if implementation != "" {
				command = append(command, "PROTOCOL_BUFFERS_PYTHON_IMPLEMENTATION="+implementation)
			}
			onEachServer(t, func(t *testing.T, endpoints []string) {
				tool{t: t, command: command}.with(python, "testdata/clients.py").says(`all well\n$`, endpoints...)
			})
		})
	}
}

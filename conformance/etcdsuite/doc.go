// Package etcdsuite runs etcd's own tests/common suite against Steadyhand, and compares the outcome
// of every case with what it is against etcd. Only the reviewed differences may differ.
package etcdsuite

// The suite is compiled while the tests run, where "go mod tidy" cannot see it. This import keeps
// its module and dependencies in go.mod.
import _ "go.etcd.io/etcd/tests/v3/common"

package wholenode

import _ "unsafe" // for go:linkname

// etcd's client gives each watch stream a context whose Done is this channel, which is never closed. It is made
// outside the bubble, so a wait on it would stop virtual time. A nil channel means the same, and needs no wait.
//
//go:linkname neverDone go.etcd.io/etcd/client/v3.valCtxCh
var neverDone chan struct{}

func init() { neverDone = nil }

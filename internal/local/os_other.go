//go:build !linux

package local

import "syscall"

// childAttributes leaves a replica in its parent's process group. Only Linux can tie a child's
// life to its parent's; this way at least Ctrl-C and a closed terminal reach both.
func childAttributes() *syscall.SysProcAttr { return nil }

// holdPort does nothing: elsewhere a bound socket would keep the replica from listening.
func holdPort(int) (release func()) { return func() {} }

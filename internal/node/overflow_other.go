//go:build !linux

package node

import "github.com/quarrystone/steadyhand/internal/core/store"

// overflowToDisk leaves it to the system's own swap.
func (*node) overflowToDisk(*store.Store) (closeFile func()) { return func() {} }

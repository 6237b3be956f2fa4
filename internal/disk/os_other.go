//go:build !linux

package disk

import "errors"

// DropCache does nothing here: after a failed sync, reboot before restarting.
func (f osFile) DropCache() error { return nil }

func (f osFile) reserve(from, to int64) error { return errors.ErrUnsupported }

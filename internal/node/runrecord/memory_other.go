//go:build !linux

package runrecord

import "errors"

func checkInMemory(string) error {
	return errors.New("only on Linux is a folder known to be in memory")
}

//go:build !linux

package heap

func preferHugePages([]byte) {}
func populate(uintptr, int)  {}

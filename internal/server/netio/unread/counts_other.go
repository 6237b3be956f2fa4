//go:build !linux

package unread

func counts(uintptr) (received, unread uint64) { return 0, 0 }

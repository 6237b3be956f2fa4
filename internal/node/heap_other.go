//go:build !linux

package node

func preferHugePages([]byte) {}

//go:build unix && !linux

package dial

import "syscall"

// Send returns how much of p a non-blocking socket took at once. Errors are left for an ordinary write to find.
func Send(fd uintptr, p []byte) int {
	n, _ := syscall.Write(int(fd), p)
	return max(n, 0)
}

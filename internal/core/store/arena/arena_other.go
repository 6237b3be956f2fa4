//go:build !linux

package arena

func preferHugePages([]byte) {}
func avoidHugePages([]byte)  {}

// Populate would take the page faults of a region from MapAhead, but only Linux can.
func Populate([]byte) {}

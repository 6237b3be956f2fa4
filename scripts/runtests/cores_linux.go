package main

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// allowedCores returns the numbers of the cores that this process may use, which in a container need not start at 0.
func allowedCores() (cores []string) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores
}

package lab

import (
	"fmt"
	"io"
)

// A Window is one of the equal stretches into which a scenario may cut its run.
type Window struct {
	At           float64 `json:"at_s"`
	Offered      float64 `json:"offered_per_s"`
	Goodput      float64 `json:"goodput_per_s"`
	Failed       int     `json:"failed"`
	P50          float64 `json:"p50"`
	P99          float64 `json:"p99"`
	Cores        float64 `json:"cores"` // of all the replicas together
	BusiestCores float64 `json:"busiest_cores"`
	ClientCores  float64 `json:"client_cores"`
	MemoryMiB    int     `json:"memory_mib"` // the most that one replica had
	DiskMiB      int     `json:"disk_mib"`
}

func printWindows(out io.Writer, windows []Window) {
	for i, w := range windows {
		if i == 0 {
			fmt.Fprintf(out, "%7s %8s %8s %7s %7s %7s %6s %8s %8s %11s %9s\n",
				"from s", "offered", "goodput", "failed", "p50", "p99", "cores", "busiest", "clients", "memory MiB", "disk MiB")
		}
		fmt.Fprintf(out, "%7.0f %8.0f %8.0f %7d %7s %7s %6.2f %8.2f %8.2f %11d %9d\n",
			w.At, w.Offered, w.Goodput, w.Failed, millis(w.P50), millis(w.P99), w.Cores, w.BusiestCores, w.ClientCores, w.MemoryMiB, w.DiskMiB)
	}
}

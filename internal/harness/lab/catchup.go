package lab

import (
	"fmt"
	"io"
)

// checkpointTimes turns a count of checkpoints for each second into the seconds at which they ended.
func checkpointTimes(counts []int) (seconds []int) {
	for second := 1; second < len(counts); second++ {
		for range counts[second] - counts[second-1] {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func printCheckpoints(w io.Writer, replicas []ReplicaUsage) {
	for i, r := range replicas {
		if len(r.CheckpointsAt) == 0 {
			fmt.Fprintf(w, "replica %d finished no checkpoint\n", i+1)
			continue
		}
		fmt.Fprintf(w, "replica %d finished checkpoints at %v s\n", i+1, r.CheckpointsAt)
	}
}

// late lists the replicas that took longer to serve again than the scenario allows.
func (r *Result) late() (reasons []string) {
	if r.ServeWithin == 0 {
		return nil
	}
	for _, d := range r.Faults {
		for _, took := range d.ServingAgain {
			if took > r.ServeWithin {
				reasons = append(reasons, fmt.Sprintf("after %s, serving again took over %g s", d.What, r.ServeWithin/1000))
			}
		}
	}
	return reasons
}

package differential

import (
	"regexp"
	"testing"
	"time"
)

// movesLast is how long after a replica's trouble docs/history.md lets a watch be taken for one that has moved.
const movesLast = 10 * time.Second

var (
	verdictLine = regexp.MustCompile(`(?m)^time=(\S+) .*msg="replica is (slow|healthy again)".* replica=(\S+)`)
	stanceLine  = regexp.MustCompile(`(?m)^time=(\S+) .* stance=("cut off"|.)()`)
)

// troubledSince returns a test of whether one replica's log shows a verdict, or that it was cut off, at or after a time.
func troubledSince(since time.Time) func(log string) bool {
	return func(log string) bool {
		troubled := map[string]bool{} // by the replica that was judged, or "" for this one's stance
		for _, pattern := range []*regexp.Regexp{verdictLine, stanceLine} {
			for _, line := range pattern.FindAllStringSubmatch(log, -1) {
				at, _ := time.Parse(time.RFC3339Nano, line[1])
				if troubled[line[3]] && !at.Before(since) {
					return true
				}
				troubled[line[3]] = line[2] == "slow" || line[2] == `"cut off"`
			}
		}
		for _, still := range troubled {
			if still {
				return true
			}
		}
		return false
	}
}

func TestATroubleThatHasEndedExcusesNothing(t *testing.T) {
	const (
		slow    = `time=2027-01-01T00:00:01.000Z level=WARN msg="replica is slow" replica=r2 resource=disk` + "\n"
		healthy = `time=2027-01-01T00:00:02.000Z level=INFO msg="replica is healthy again" replica=r2` + "\n"
		cutOff  = `time=2027-01-01T00:00:01.000Z level=INFO msg="changed" stance="cut off"` + "\n"
		back    = `time=2027-01-01T00:00:02.000Z level=INFO msg="changed" stance=serving` + "\n"
	)
	for log, until := range map[string]int{"": -1, back: -1, slow: 9, cutOff: 9, slow + healthy: 2, cutOff + back: 2, slow + back: 9} {
		for second := range 10 {
			if got := troubledSince(time.Date(2027, 1, 1, 0, 0, second, 0, time.UTC))(log); got != (second <= until) {
				t.Errorf("since second %d, troubled is %t for:\n%s", second, got, log)
			}
		}
	}
}

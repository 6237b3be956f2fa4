package etcdflags

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

// Retention reads --auto-compaction-mode and --auto-compaction-retention. It returns nil if no retention is given.
// As in etcd, a bare number is hours unless the mode is "revision", and zero keeps everything.
// etcd also keeps all that came since its compactor last ran, so the policy lags by the time between two runs.
func Retention(mode, retention string) (*mvcc.Policy, error) {
	if mode != "" && mode != "periodic" && mode != "revision" {
		return nil, fmt.Errorf("--auto-compaction-mode must be periodic or revision, not %q", mode)
	}
	if retention == "" {
		return nil, nil
	}
	number, err := strconv.ParseInt(retention, 10, 64)
	isCount := err == nil && number >= 0
	if mode == "revision" && isCount {
		return &mvcc.Policy{Revisions: number, Lag: 5 * time.Minute}, nil
	}
	text := retention
	if isCount {
		text += "h"
	}
	period, err := time.ParseDuration(text)
	if err != nil || period < 0 {
		return nil, fmt.Errorf("--auto-compaction-retention must be a time such as 30m, or a number of hours or revisions, not %q", retention)
	}
	period = min(period, math.MaxInt64/2) // so that sums of it cannot overflow
	return &mvcc.Policy{Period: period, Lag: min(period, time.Hour)}, nil
}

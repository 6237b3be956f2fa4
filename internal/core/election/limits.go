package election

import "time"

// Safety depends on none of these.
const (
	// campaignRetry is the least time between two campaigns. It is many times what an election takes within a zone,
	// and Postpone adds what the disks and links are known to need. It doubles with each failure, up to
	// maxRetryDoublings times, so that with its jitter it stays within a leader's timeout.
	campaignRetry     = 30 * time.Millisecond
	maxRetryDoublings = 4

	// firstTimeout bounds the further wait for a slow voter that is needed, whose reported delay may be one long hang.
	// It doubles in the same way, up to 32 s. The wait is three of that voter's delays, so an election can
	// then succeed although each sync takes 10 s.
	firstTimeout        = 4 * time.Second
	maxTimeoutDoublings = 3

	// riskLasts is how long an operator's acceptance of risk waits for an election. It allows for dozens of
	// attempts, but is over before the operator would expect it to apply to another outage.
	riskLasts = 30 * time.Second
)

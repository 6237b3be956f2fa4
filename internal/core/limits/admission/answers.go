package admission

import "time"

// A read costs little until its answer must be sent. That answer waits for the link after it has left the frontend, so
// no count of unanswered calls shows it. The link's owner says how long answers wait instead.

// SetAnswerWait says how long the oldest answer has now been waiting for this replica's link.
func (c *Controller) SetAnswerWait(wait time.Duration) { c.answerWait = wait }

// answersPileUp reports whether their queue is long, and has grown in the interval that has just ended.
// A fixed number of callers that each wait for an answer make a queue that does not grow, and are never refused.
func (c *Controller) answersPileUp() bool {
	return c.answerWait > interval && c.answerWait-c.answerWaitBefore > interval/(growthPart+1)
}

// AdmitsRead reports whether a read may be offered to Admit. It may not if its answer would still be waiting for
// the link at its timeout, or if the replica is overloaded and answers already wait for longer than a queue is kept.
func (c *Controller) AdmitsRead(timeout, now time.Duration) bool {
	c.advance(now)
	if c.overloaded && c.answerWait > interval {
		c.refused = true
		return false
	}
	return c.answerWait <= max(timeout, interval)
}

// TooLate reports whether a write that has waited so long for the window has too little time left to be answered.
// Logging it would use the capacity that it was short of, and leave its caller with an unknown outcome.
func (c *Controller) TooLate(waited, left time.Duration) bool {
	w := &c.window
	return waited > max(left, interval) && left < w.quickest+targetDelay+w.sync
}

// Package wire defines what replicas write in their logs and send to each other.
package wire

// A Lane is one of the separate connections between two replicas, so that one kind of
// traffic never queues behind another.
type Lane uint8

const (
	// Control carries votes and urgent reports.
	Control Lane = iota
	// Log carries all that a client's request waits for, and the probes that time it.
	Log
	// Bulk carries catch-up.
	Bulk
	// Lanes is how many there are.
	Lanes
)

// ArrivalNotice returns what tells a replica that more of a long message has come from some run of a peer.
// It is nil for a lane that has no long messages.
func ArrivalNotice(lane Lane, boot uint64) *Message {
	if lane == Control {
		return nil
	}
	return &Message{Boot: boot, Arriving: lane == Log, BulkArriving: lane == Bulk}
}

package h2

import (
	"strconv"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/internal/base/callstats"
)

// deadlineSlack is how much sooner than the server a client may find that its deadline has passed.
const deadlineSlack = 10 * time.Millisecond

// refusedOutcome is how gRPC reports a stream that was refused unread.
const refusedOutcome = callstats.Outcome(codes.Unavailable)

// code returns how a call that is over has ended, as its client sees that. It needs the connection's mutex.
func (s *Stream) code() codes.Code {
	switch {
	case s.trailers != nil:
		return codeIn(s.trailers)
	case !s.deadline.IsZero() && time.Until(s.deadline) < deadlineSlack:
		return codes.DeadlineExceeded
	default:
		return codes.Canceled
	}
}

// codeIn reads the first field of what trailersOf has made.
func codeIn(trailers []byte) codes.Code {
	const lengthAt = len("\x00\x0bgrpc-status")
	digits := trailers[lengthAt+1:][:trailers[lengthAt]]
	code, _ := strconv.Atoi(string(digits)) // They are digits.
	return codes.Code(code)
}

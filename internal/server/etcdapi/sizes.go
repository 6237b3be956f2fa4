package etcdapi

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

var errTooLargeToConvert = status.Error(codes.ResourceExhausted,
	"steadyhand: over HTTP/1 the response would exceed what --memory-budget allows; read the range in pages, or over HTTP/2 from a gRPC client that offers nothing else")

// LimitRequests makes way for writes of so many bytes. The backend refuses larger ones. It must come before any call.
func (s *Server) LimitRequests(bytes int) { s.limits.MessageBytes = service.MessageBytes(bytes) }

// MessageBytes is the largest request that gRPC may carry.
func (s *Server) MessageBytes() int { return s.limits.MessageBytes }

// A conversionLimit bounds the memory for turning a response into JSON. The zero value is no limit.
type conversionLimit struct{ freeBytes, mostCost int }

// LimitConversion refuses a response of over freeBytes, if it would take over mostCost of memory
// to turn it into JSON. It must come before any call.
func (s *Server) LimitConversion(freeBytes, mostCost int) {
	s.conversion = conversionLimit{freeBytes, mostCost}
}

// allows counts what is held at once: the decoded response, and the same in base64.
func (l conversionLimit) allows(op api.Op, response []byte) bool {
	const costOfKey = 400
	if l.mostCost == 0 || len(response) <= l.freeBytes {
		return true
	}
	depth := 0
	if op == api.Op_OP_TXN {
		depth = 2 // an operation's response, and the range's in that
	}
	return len(response)/3*7+countFields(response, depth)*costOfKey <= l.mostCost
}

// countFields counts the fields of the messages that are nested so deep.
func countFields(message []byte, depth int) (fields int) {
	for len(message) > 0 {
		var contents []byte
		_, contents, message = cutField(message)
		if depth == 0 {
			fields++
		} else {
			fields += countFields(contents, depth-1)
		}
	}
	return fields
}

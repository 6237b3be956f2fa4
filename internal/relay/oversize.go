package relay

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
)

var errAnswerTooLarge = status.Error(codes.Aborted,
	"steadyhand: the command ran, but its response does not fit this relay's memory; read in pages, or ask a replica")

// nextThatFits reads a frame of the given size. In place of an answer that would take too much memory, it returns one that says so.
func (r *Relay) nextThatFits(frames *api.FrameReader, size int, answerID uint64) (api.Kind, []byte, error) {
	if answerID == 0 || r.cfg.AnswerBytes == 0 || size <= r.cfg.AnswerBytes {
		return frames.Next()
	}
	if err := frames.Skip(); err != nil {
		return 0, nil, err
	}
	message, err := (&api.Answer{Id: answerID, Failure: api.NewFailure(errAnswerTooLarge)}).MarshalVT()
	return api.Kind_KIND_ANSWER, message, err
}

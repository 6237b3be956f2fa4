package relay

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// An answer of over one part in hugePart of the largest must find room in the heap.
const hugePart = 32

var errEventsTooLarge = status.Error(codes.Aborted,
	"steadyhand: the events of one revision do not fit this relay's memory; watch with fragments or without previous values, or at a replica")

// nextThatFits reads a frame of the given size, into memory that the caller may keep. In place of an answer
// or a watch's response that would take too much memory, it returns one that says so.
func (r *Relay) nextThatFits(l *link, frames *api.FrameReader, size int) (api.Kind, []byte, error) {
	id := l.arriving.Load()
	switch {
	case r.cfg.AnswerBytes == 0:
	case size > max(r.cfg.AnswerBytes/hugePart, api.WatchWindowBytes) && frames.NextStreamID() != 0:
		return r.nextLargeResponse(l, frames, size)
	case id == 0:
	case size > r.cfg.AnswerBytes:
		return replaceNext(frames, api.Kind_KIND_ANSWER, &api.Answer{Id: id, Failure: api.NewFailure(service.ErrTooLargeForRelay), Conclusive: true})
	case size > r.cfg.AnswerBytes/hugePart && l.main != nil: // Only other large reads wait behind it.
		buffer := r.awaitBuffer(l, size)
		if buffer == nil {
			return replaceNext(frames, api.Kind_KIND_ANSWER, &api.Answer{Id: id, Outcome: api.Outcome_OUTCOME_UNKNOWN, Failure: api.NewFailure(api.ErrNoRoom)})
		}
		return frames.NextInto(buffer)
	}
	kind, message, err := frames.Next()
	return kind, frames.Keep(message), err
}

// nextLargeResponse ends a watch whose response can never fit. One that finds no room now is asked for again, from where it was.
func (r *Relay) nextLargeResponse(l *link, frames *api.FrameReader, size int) (api.Kind, []byte, error) {
	end := errEventsTooLarge
	if size <= r.cfg.AnswerBytes {
		if buffer := r.awaitBuffer(l, size); buffer != nil {
			return frames.NextInto(buffer)
		}
		end = api.ErrNoRoom
	}
	return replaceNext(frames, api.Kind_KIND_WATCH_DATA, &api.WatchData{Stream: frames.NextStreamID(), End: api.NewFailure(end)})
}

// awaitBuffer returns nil if the heap stays too full. Links take turns, so that each finds the last one's buffer counted.
func (r *Relay) awaitBuffer(l *link, size int) []byte {
	l.unread.Store(true)
	r.allocating.Lock()
	defer func() {
		r.allocating.Unlock()
		l.heard.Store(int64(time.Since(r.epoch)))
		l.unread.Store(false)
	}()
	if !r.cfg.AwaitHeap(size) {
		return nil
	}
	return make([]byte, size)
}

func replaceNext(frames *api.FrameReader, kind api.Kind, with interface{ MarshalVT() ([]byte, error) }) (api.Kind, []byte, error) {
	if err := frames.Skip(); err != nil {
		return 0, nil, err
	}
	message, err := with.MarshalVT()
	return kind, message, err
}

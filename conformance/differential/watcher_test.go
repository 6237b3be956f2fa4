package differential

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	allWatches       = -1 // the ID on requested progress notices
	progressInterval = 10 * time.Millisecond
)

// A watcher records one stream. How events are grouped into responses depends on timing, so
// it records each on its own, and checks only that the grouping keeps etcd's promises.
type watcher struct {
	send      func(*pb.WatchRequest) error
	responses chan *pb.WatchResponse
	open      map[int64]*watchState
	// record is what each watch has received since the last comparison, progress aside.
	record  map[int64][]*pb.WatchResponse
	created *pb.WatchResponse
	// recreated holds the revisions that deleted a key and then put it again.
	recreated map[int64]bool
	past      []*mvccpb.Event // all that watch 0 has received
}

type watchState struct {
	complete   int64 // no more events may come for this revision or an earlier one
	progress   int64 // the latest notice
	cancelling bool
}

// create returns the server's acknowledgement.
func (w *watcher) create(r *pb.WatchCreateRequest) (*pb.WatchResponse, error) {
	w.created = nil
	if err := w.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}}); err != nil {
		return nil, err
	}
	err := w.receiveUntil("a watch to be created", nil, func() bool { return w.created != nil })
	return w.created, err
}

func (w *watcher) cancel(id int64) error {
	if err := w.requestCancel(id); err != nil {
		return err
	}
	return w.receiveUntil("a watch to be cancelled", nil, func() bool { return w.open[id] == nil })
}

func (w *watcher) requestCancel(id int64) error {
	w.open[id].cancelling = true
	return w.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
}

// drain receives until progress notices say that every watch has had all events up to revision.
// It keeps asking, because etcd ignores the request while a watch is catching up.
func (w *watcher) drain(revision int64) error {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	return w.receiveUntil(fmt.Sprint("progress to revision ", revision), ticker.C, func() bool {
		for _, state := range w.open {
			if state.progress < revision {
				return false
			}
		}
		return true
	})
}

func (w *watcher) receiveUntil(what string, askProgress <-chan time.Time, done func() bool) (err error) {
	timeout := time.After(patience)
	for err == nil && !done() {
		select {
		case resp, ok := <-w.responses:
			if !ok {
				return errors.New("the watch stream ended")
			}
			if err := w.receive(resp); err != nil {
				return fmt.Errorf("%w: %s", err, describe(resp))
			}
		case <-askProgress:
			err = w.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
		case <-timeout:
			return fmt.Errorf("gave up waiting for %s", what)
		}
	}
	return err
}

func (w *watcher) receive(resp *pb.WatchResponse) error {
	id, state := resp.WatchId, w.open[resp.WatchId]
	switch {
	case resp.Created:
		if w.created = resp; !resp.Canceled {
			w.open[id] = new(watchState)
		}
	case id == allWatches && !resp.Canceled && len(resp.Events) == 0:
		for _, state := range w.open {
			state.noteProgress(resp.Header.Revision)
		}
	case state == nil:
		return errors.New("a response for a watch that is not open")
	case resp.CompactRevision != 0:
		// Like etcd's client, cancel it: until then etcd sends no progress on the stream.
		w.record[id] = append(w.record[id], resp)
		return w.requestCancel(id)
	case resp.Canceled:
		if !state.cancelling {
			return errors.New("a watch was cancelled without being asked")
		}
		// It arrives at no fixed revision, relative to the other requests.
		if resp.Header != nil {
			resp.Header.Revision = 0
		}
		w.record[id] = append(w.record[id], resp)
		delete(w.open, id)
	case len(resp.Events) == 0:
		state.noteProgress(resp.Header.Revision)
	default:
		return w.receiveEvents(resp, state)
	}
	return nil
}

func (s *watchState) noteProgress(revision int64) {
	if !s.cancelling {
		s.progress = revision
	}
	s.complete = max(s.complete, revision)
}

func (w *watcher) receiveEvents(resp *pb.WatchResponse, state *watchState) error {
	first, last := resp.Events[0].Kv.ModRevision, resp.Events[len(resp.Events)-1].Kv.ModRevision
	if first <= state.complete {
		return fmt.Errorf("events arrived after revision %d was complete", state.complete)
	}
	if resp.Header.Revision < last {
		return errors.New("the header is older than the events")
	}
	if !resp.Fragment {
		state.complete = last
	}
	if resp.WatchId == 0 {
		w.past = append(w.past, resp.Events...)
	}
	deletedAt := map[string]int64{}
	for _, event := range resp.Events {
		if kv := event.Kv; event.Type == mvccpb.Event_DELETE {
			deletedAt[string(kv.Key)] = kv.ModRevision
		} else if deletedAt[string(kv.Key)] == kv.ModRevision {
			w.recreated[kv.ModRevision] = true
		}
		w.record[resp.WatchId] = append(w.record[resp.WatchId], &pb.WatchResponse{Events: []*mvccpb.Event{event}})
	}
	return nil
}

package watch

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// As says whose stream it is. It must come before the first request; without it, it is nobody's.
func (st *Stream) As(credential []byte) *Stream {
	st.credential = credential
	return st
}

// OnDenial has report, unless it is nil, told of each watch that the users and roles do not allow. It must be brief.
func (st *Stream) OnDenial(report func(credential []byte, r *pb.WatchRequest, err error)) *Stream {
	st.onDenial = report
	return st
}

func (st *Stream) reportDenial(r request, reason string) {
	for _, err := range []error{rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty} {
		if st.onDenial != nil && reason == err.Error() {
			st.onDenial(r.credential, r.WatchRequest, err)
		}
	}
}

// A request is a client's, with the credential by which it is judged.
type request struct {
	*pb.WatchRequest
	credential []byte
	own        bool // the credential came with it, and is not the stream's
}

// RequestAs is Request for one of the many clients that share a relay's stream; see service.SharedStream.
func (st *Stream) RequestAs(credential []byte, r *pb.WatchRequest) {
	st.request(request{r, credential, true})
}

// isGuard reports whether a watcher can never be sent anything, so that only its permission matters.
func (w *watcher) isGuard() bool {
	return w.ownCredential && w.view&noPut != 0 && w.view&noDelete != 0 && !w.progress && w.start == 0
}

// allowed reports whether every watcher is still permitted. Once one is not, the stream sends
// nothing more, so it has no gap, and reviewAccess ends it.
func (st *Stream) allowed() bool {
	state := st.hub.store.Auth()
	if state != st.checked && !st.revoked {
		st.checked = state
		if !st.permittedBy(state) {
			st.revoke()
		}
	}
	return !st.revoked
}

func (st *Stream) revoke() {
	st.revoked = true
	st.watchers.Scan(func(_ int64, w *watcher) bool {
		w.place.Stop()
		return true
	})
}

func (st *Stream) permittedBy(state *auth.State) bool {
	owner, ownerErr := state.Identify(st.credential)
	if owner.Check(); ownerErr == nil && owner.Unlimited() && !st.shared {
		return true
	}
	permitted := true
	st.watchers.Scan(func(_ int64, w *watcher) bool {
		user, err := owner, ownerErr
		if w.ownCredential {
			user, err = state.Identify(w.credential)
		}
		permitted = err == nil && state.MayRead(user, []byte(w.key), []byte(w.end))
		return permitted
	})
	return permitted
}

// accessRefusal is worded as etcd's, with the code in the text.
func (st *Stream) accessRefusal(w *watcher) (reason string) {
	state := st.hub.store.Auth()
	user, err := state.Identify(w.credential)
	if err == nil && !state.MayRead(user, []byte(w.key), []byte(w.end)) {
		err = rpctypes.ErrGRPCPermissionDenied
	}
	if err != nil {
		return err.Error()
	}
	return ""
}

// postpone keeps a request until the store has caught up. A linearizable creation needs that. So does one that would be denied,
// since clients take that as final, and the token or the permission may be newer than this replica's users.
func (st *Stream) postpone(r request) {
	h := st.hub
	if len(st.doubted) >= maxWaiting || !h.waitingBytes.Admits(st.holder, doubtedBytes(r)) {
		st.end(api.ErrNotServing)
		return
	}
	h.waitingBytes.Force(st.holder, doubtedBytes(r))
	st.doubted = append(st.doubted, r)
	if st.postponed++; st.catchingUp == 0 || api.IsLinearizable(r.GetCreateRequest()) { // whose "now" must not wait for an earlier round
		st.catchUp()
	}
}

// catchUp begins a round for the requests that have been postponed so far. Later ones may rest on later writes.
func (st *Stream) catchUp() {
	covered := st.postponed
	st.catchingUp++
	st.hub.CatchUp(st.holder, func(current int64) {
		if st.catchingUp--; current == 0 && st.inStreams != nil {
			st.end(api.ErrNotServing)
		}
		for len(st.doubted) > 0 && st.takesRequests() {
			if st.postponed-len(st.doubted) >= covered {
				current = 0
			}
			if !st.handle(st.doubted[0], current) {
				break
			}
			st.dropDoubted(1)
		}
		if len(st.doubted) > 0 && st.catchingUp == 0 {
			st.catchUp()
		}
	})
}

// dropDoubted forgets up to n of the oldest.
func (st *Stream) dropDoubted(n int) {
	for ; n > 0 && len(st.doubted) > 0; n-- {
		st.hub.waitingBytes.Release(st.holder, doubtedBytes(queue.TakeFirst(&st.doubted)))
	}
}

func doubtedBytes(r request) int64 {
	return int64(service.WatchRequestBytes(r.WatchRequest) + len(r.credential) + service.DecodedWatchOverhead)
}

// reviewAccess goes through the streams, a slice at a time, after users or roles have changed.
func (h *Hub) reviewAccess(budget int) (more bool) {
	if state := h.store.Auth(); state != h.reviewed {
		h.reviewed, h.unreviewed = state, h.streams.Len()
	}
	for ; h.unreviewed > 0 && budget > 0 && h.streams.Len() > 0; h.unreviewed-- {
		st := h.streams.Front().Value.(*Stream)
		h.streams.MoveToBack(st.inStreams)
		if budget -= 4 + st.watchers.Len(); !st.allowed() {
			st.end(api.ErrWatchRevoked)
		}
	}
	return h.unreviewed > 0 && h.streams.Len() > 0
}

package feeds

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

// A watch is created again whenever its feed moves, perhaps after its token has expired. A stream's receipt then opens the feed.
// With a JWT each watch also needs a receipt for its own range, which the host keeps from the watch's creation until its end.

func hasJWT(credential []byte) bool {
	token, _ := api.ParseToken(credential)
	return token.IsJWT()
}

// forRange calls the host's Retain or Release for w's range, if that needs a receipt.
func (s *stream) forRange(w *watch, do func(credential []byte, scope api.Scope)) {
	if hasJWT(s.credential) {
		do(s.credential, api.ScopeOfWatch([]byte(w.topic.spec.key), []byte(w.topic.spec.end)))
	}
}

func (s *stream) releaseReceipts() {
	for _, w := range s.watches {
		s.forRange(w, s.set.host.Release)
	}
	s.set.host.Release(s.credential, api.Scope{})
}

// receiptToCreate returns the receipt that lets an expired JWT create a watch. It is nil if there is none, or the request is nil.
func (set *Set) receiptToCreate(credential []byte, create *pb.WatchCreateRequest) []byte {
	if create == nil || !hasJWT(credential) {
		return nil
	}
	for scope := range api.ScopesThatWatch(create.Key, create.RangeEnd) {
		if receipt := set.host.Receipt(credential, scope); receipt != nil {
			return receipt
		}
	}
	return nil
}

// outlivesCredential reports whether a replica will take the stream's watches again, even once its token has expired.
func (s *stream) outlivesCredential() bool {
	token, isToken := api.ParseToken(s.credential)
	if token.IsJWT() {
		for _, w := range s.watches {
			if s.set.receiptToCreate(s.credential, w.topic.spec.request(w.id)) == nil {
				return false
			}
		}
	}
	return !isToken || s.set.host.Receipt(s.credential, api.Scope{}) != nil
}

package relay

import (
	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/splitmix"
)

// A replica remembers the passwords that it has checked, and bcrypt takes it tens of milliseconds for any other.
// etcd's Go client logs in again for each stream that it opens, so thousands do when a relay stops. Every relay
// therefore sends a user's logins to the same replica, that user's home.

// homeSlots is how many calls may wait for bcrypt at a home. It is more than a window, so that chance sends no login elsewhere.
const homeSlots = 64

// loginKey stands for the user of a login. It is 0 for any other command.
func loginKey(c *api.Command) uint64 {
	if c.Op != api.Op_OP_AUTHENTICATE {
		return 0
	}
	var login pb.AuthenticateRequest
	_ = proto.Unmarshal(c.Body, &login) // The replica refuses one that is malformed.
	return xxhash.Sum64String(login.Name) | 1
}

// homeOf returns the only link that c's next copy may take, or nil if any will do.
// When a replica becomes unsuitable, only its own users change their home.
func (r *Relay) homeOf(c *call) (home *link) {
	if c.loginKey == 0 {
		return nil
	}
	rank := func(l *link) uint64 { return splitmix.Hash(c.loginKey, l.notice.MemberId) }
	for _, v := range r.voters {
		if r.suitable(v.link) && (home == nil || rank(v.link) > rank(home)) {
			home = v.link
		}
	}
	if home == nil || home.window(passwordLane).Total() >= homeSlots {
		return nil
	}
	return home
}

// dropUnwantedLogins ends the logins whose clients have left, and tells the replicas that have copies not to check them.
func (r *Relay) dropUnwantedLogins() {
	for _, c := range r.calls {
		r.dropIfUnwanted(c)
	}
	r.waiting[passwordLane].DeleteFunc(r.dropIfUnwanted)
}

func (r *Relay) dropIfUnwanted(c *call) (dropped bool) {
	if c.Call == nil || !c.IsUnwanted() {
		return false
	}
	for _, v := range r.voters {
		if v.link != nil && c.route.Awaits(v.route) {
			v.link.enqueue(api.Kind_KIND_FORGO, &api.Request{Id: c.id})
		}
	}
	r.answer(c, tooBusy)
	return true
}

package relay

import (
	"errors"
	"hash/crc32"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// maxProven credentials are remembered. Then an arbitrary one makes way for each new one.
const maxProven = 1 << 17

// proven holds the credentials that a voter has accepted. A relay cannot check one itself, and a
// token's claim to be some user's must not draw on that user's share.
type proven struct {
	mu      sync.RWMutex
	tenants map[string]proof
}

type proof struct {
	tenant    share.Tenant
	goodUntil time.Time // a voter has prolonged the token so far, if not zero
}

// Party implements service.Backend. A caller is a stranger until a voter has issued or accepted its credential.
func (r *Relay) Tenant(credential []byte, address share.Tenant) share.Tenant {
	if !r.published.Load().AuthEnabled || r.cfg.LendCertificate && len(credential) == 0 {
		return address
	}
	r.proven.mu.RLock()
	defer r.proven.mu.RUnlock()
	if known, ok := r.proven.tenants[string(credential)]; ok {
		return known.tenant
	}
	return share.Unauthenticated
}

// learn notes what a voter's answer shows of a credential.
func (r *Relay) learn(c *service.Call, a service.Answer) {
	switch {
	case errors.Is(a.Err, rpctypes.ErrGRPCInvalidAuthToken):
		r.proven.forget(c.Command.Credential)
	case a.Err != nil || !r.published.Load().AuthEnabled:
	case c.Command.Op == api.Op_OP_AUTHENTICATE:
		var login pb.AuthenticateResponse
		if proto.Unmarshal(a.Body, &login) == nil {
			r.proven.add([]byte(login.Token))
		}
	case c.Tenant == share.Unauthenticated && c.Command.Op != api.Op_OP_AUTH_STATUS: // Anyone may ask that.
		r.proven.add(c.Command.Credential)
	}
}

func (p *proven) goodUntil(credential []byte) time.Time {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.tenants[string(credential)].goodUntil
}

func (p *proven) add(credential []byte) { p.addUntil(credential, p.goodUntil(credential)) }

func (p *proven) addUntil(credential []byte, goodUntil time.Time) {
	const knownByName = 1 << 31 // above every user's ID
	token, isToken := api.ParseToken(credential)
	name, _ := api.Vouched(credential)
	if token.IsJWT() {
		name = []byte(token.Name)
	}
	tenant := share.User(token.User)
	switch {
	case len(name) > 0:
		tenant = share.User(crc32.ChecksumIEEE(name) | knownByName)
	case !isToken:
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tenants == nil {
		p.tenants = map[string]proof{}
	}
	for old := range p.tenants {
		if len(p.tenants) < maxProven {
			break
		}
		delete(p.tenants, old)
	}
	p.tenants[string(credential)] = proof{tenant, goodUntil}
}

func (p *proven) forget(credential []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.tenants, string(credential))
}

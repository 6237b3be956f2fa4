package sim

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// Beside root there are so many users. Each has a role of its own name, for all keys but the leased.
const userCount = 4

// rights is a set of etcd's kinds of permission.
type rights uint8

const (
	mayRead rights = 1 << iota
	mayWrite
)

// A policy is who may do what, after some number of changes. It is kept apart from package auth,
// so that the two can disagree.
type policy struct {
	enabled  bool
	epoch    int // how often authentication has been turned off
	accounts [userCount]account
}

type account struct {
	password           int // never the same twice; 0 if there is no such user
	roleExists, inRole bool
	rights             rights // the role's
	deleted            bool   // ever
}

// An admin changes users and roles as root, one change at a time. So the policies have an order
// that needs no look inside a replica: a request meets one between the last that was acknowledged
// when it began, and the last that has been asked for.
type admin struct {
	c       *Cluster
	session *session
	// turnsOff says that authentication is sometimes turned off.
	turnsOff bool

	policies     []policy
	acknowledged int            // the place of a policy
	state        *auth.State    // what the changes so far should leave in a store
	places       map[string]int // of the policy that each such state stands for, by its encoding
}

func userName(user int) string { return fmt.Sprint("user", user) }

// passwordHash is long enough to pass for bcrypt's.
func passwordHash(n int) string {
	return base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%060d", n))
}

func (a *admin) latest() policy { return a.policies[len(a.policies)-1] }

// start makes root and then the others, while their clients are already at work.
func (a *admin) start(c *Cluster) {
	*a = admin{
		c: c, session: &session{id: c.rand.Uint64() | 1, home: c.Machines[0], standby: c.Machines[c.cfg.Replicas-1]},
		turnsOff: c.chance(0.5), policies: []policy{{}}, places: map[string]int{"": 0},
	}
	every := pick(c.rand, 5*time.Millisecond, 50*time.Millisecond, 300*time.Millisecond)
	var setUp, goOn func()
	setUp = func() {
		if !a.restore(setUp) {
			goOn()
		}
	}
	goOn = func() {
		c.After(c.gap(every), func() {
			if !c.clients.stopped && (c.chance(0.3) || !a.restore(goOn)) {
				a.withdraw(goOn)
			}
		})
	}
	a.change(policy{}, api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: auth.Root, HashedPassword: passwordHash(0)}, func() {
		a.change(policy{}, api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: auth.Root, Role: auth.Root}, setUp)
	})
}

// restore makes one change towards everyone having every right with authentication on, if any is left to make.
func (a *admin) restore(then func()) (changed bool) {
	p := a.latest()
	for _, user := range a.c.rand.Perm(userCount + 1) {
		if user == userCount {
			if p.enabled {
				continue
			}
			p.enabled = true
			a.change(p, api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{}, then)
			return true
		}
		switch u, name := &p.accounts[user], userName(user); {
		case u.password == 0:
			u.password = len(a.policies)
			a.change(p, api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: name, HashedPassword: passwordHash(u.password)}, then)
		case !u.roleExists:
			u.roleExists = true
			a.change(p, api.Op_OP_AUTH_ROLE_ADD, &pb.AuthRoleAddRequest{Name: name}, then)
		case !u.inRole:
			u.inRole = true
			a.change(p, api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: name, Role: name}, then)
		case u.rights != mayRead|mayWrite:
			a.grant(p, user, mayRead|mayWrite, then)
		default:
			continue
		}
		return true
	}
	return false
}

func (a *admin) grant(p policy, user int, r rights, then func()) {
	p.accounts[user].rights = r
	kind := map[rights]authpb.Permission_Type{mayRead: authpb.Permission_READ, mayWrite: authpb.Permission_WRITE, mayRead | mayWrite: authpb.Permission_READWRITE}[r]
	a.change(p, api.Op_OP_AUTH_ROLE_GRANT_PERMISSION, &pb.AuthRoleGrantPermissionRequest{
		Name: userName(user), Perm: &authpb.Permission{PermType: kind, Key: keyBytes(registers), RangeEnd: keyBytes(leased)}}, then)
}

// withdraw takes something away from somebody, or turns authentication off.
func (a *admin) withdraw(then func()) {
	p, user := a.latest(), a.c.rand.IntN(userCount)
	switch u, name, n := &p.accounts[user], userName(user), a.c.rand.IntN(10); {
	case n == 0 && u.roleExists:
		a.grant(p, user, pick(a.c.rand, mayRead, mayWrite), then)
	case n == 1 && u.rights != 0:
		u.rights = 0
		a.change(p, api.Op_OP_AUTH_ROLE_REVOKE_PERMISSION, &pb.AuthRoleRevokePermissionRequest{Role: name, Key: keyBytes(registers), RangeEnd: keyBytes(leased)}, then)
	case n == 2 && u.inRole:
		u.inRole = false
		a.change(p, api.Op_OP_AUTH_USER_REVOKE_ROLE, &pb.AuthUserRevokeRoleRequest{Name: name, Role: name}, then)
	case n == 3 && u.roleExists:
		u.roleExists, u.inRole, u.rights = false, false, 0
		a.change(p, api.Op_OP_AUTH_ROLE_DELETE, &pb.AuthRoleDeleteRequest{Role: name}, then)
	case (n == 4 || n == 5) && u.password != 0:
		u.password = len(a.policies)
		a.change(p, api.Op_OP_AUTH_USER_CHANGE_PASSWORD, &pb.AuthUserChangePasswordRequest{Name: name, HashedPassword: passwordHash(u.password)}, then)
	case n >= 6 && n < 9 && u.password != 0 && user != victim:
		u.password, u.inRole, u.deleted = 0, false, true
		a.change(p, api.Op_OP_AUTH_USER_DELETE, &pb.AuthUserDeleteRequest{Name: name}, then)
	case n == 9 && p.enabled && a.turnsOff:
		p.enabled, p.epoch = false, p.epoch+1
		a.change(p, api.Op_OP_AUTH_DISABLE, &pb.AuthDisableRequest{}, then)
	default:
		then()
	}
}

// change asks for what makes next the policy. It is valid, so it must succeed.
func (a *admin) change(next policy, op api.Op, body proto.Message, then func()) {
	c, r := a.c, &request{command: command(op, body)}
	state, err := a.state.Change(op, r.command.Body, version.Rules)
	if err != nil {
		panic(err)
	}
	a.state, a.places[string(state.Encode())], a.policies = state, len(a.policies), append(a.policies, next)
	c.trace("--", "the administrator asks for policy %d by %v: %+v", len(a.policies)-1, op, next)
	r.finish = func(*checker.Op, service.Answer) {
		a.acknowledged++
		c.Reached[op.String()+" done"]++
		then()
	}
	c.clients.submit(r, a.session, nil)
}

// placeOf returns the policy that a replica holds, which must be one that was asked for, to the byte.
func (a *admin) placeOf(p *process) int {
	place, ok := a.places[string(p.store.Auth().Encode())]
	if !ok {
		a.c.fail("equal states", "%s has users and roles that nobody asked for", p.name)
	}
	return place
}

// obeyed reports whether every member has the users and roles that were last asked for.
func (a *admin) obeyed() bool {
	for _, m := range a.c.Members() {
		if !bytes.Equal(m.store.Auth().Encode(), a.state.Encode()) {
			return false
		}
	}
	return true
}

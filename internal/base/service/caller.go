package service

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// maxNameBytes bounds what a proxy can have added to a command.
const maxNameBytes = 1 << 10

// badToken is a credential that no state accepts. Whether that matters is for the state to say:
// with authentication off it does not.
var badToken = []byte("-")

// BadToken returns the credential that stands for any token which is refused unread. It must not be modified.
func BadToken() []byte { return badToken }

// doubtedToken is a bad token that a better informed replica might have accepted.
var doubtedToken = []byte("?")

// IsBadToken reports whether Caller.Credential found a token expired or malformed.
func IsBadToken(credential []byte) bool {
	return bytes.Equal(credential, badToken) || IsDoubtedToken(credential)
}

// IsDoubtedToken reports whether such a token may yet be in use elsewhere. Its caller is to try there.
func IsDoubtedToken(credential []byte) bool { return bytes.Equal(credential, doubtedToken) }

// Unconfirmed is the mark that Caller.Credential takes off a token.
const Unconfirmed = api.Unconfirmed

// A Caller is what a connection's certificate says of its client. It is nil without one.
type Caller struct {
	// Certified is api.Vouch of the certificate's common name.
	Certified []byte
	// Proxy says that the client may vouch for others.
	Proxy bool
	// Member says that it is another replica, which forwards credentials that have already been through Credential.
	Member bool
}

// A CertifiedAddr is the remote address of a connection with a client certificate. The address is
// the one thing that gRPC, HTTP and every wrapper of a connection pass on.
type CertifiedAddr struct {
	*net.TCPAddr
	Caller *Caller
}

// CallerAt returns the caller behind a remote address.
func CallerAt(remote net.Addr) *Caller {
	if a, ok := remote.(*CertifiedAddr); ok {
		return a.Caller
	}
	return nil
}

// CallerOf returns a connection's caller.
func CallerOf(conn net.Conn) *Caller { return CallerAt(conn.RemoteAddr()) }

// Credential turns what a client presents, perhaps nothing, into what a Backend may believe. This
// is where tokens expire, so a stream outlives the token that opened it, unless that is revoked.
func (c *Caller) Credential(b Backend, presented []byte) []byte {
	if c != nil && c.Member {
		if token, ok := api.ParseToken(presented); ok {
			UseToken(b, token) // That member records no use of a token that is newer than its users.
		}
		return presented
	}
	if len(presented) == 0 {
		if c == nil {
			return nil
		}
		return c.Certified
	}
	if name, ok := api.Vouched(presented); ok && (len(name) == 0 || c != nil && c.Proxy && len(name) <= maxNameBytes) {
		return presented
	}
	presented = bytes.TrimSuffix(presented, []byte(Unconfirmed))
	switch token, ok := api.ParseToken(presented); {
	case ok && UseToken(b, token):
		return presented
	case ok && mayHaveMissedUse(b, token):
		return doubtedToken
	}
	return badToken
}

var denials = []error{
	rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty,
	rpctypes.ErrGRPCAuthFailed, rpctypes.ErrGRPCAuthNotEnabled,
}

// IsDenial reports whether an error rests on the users and roles, so that newer ones might not give it.
func IsDenial(err error) bool {
	return err != nil && slices.ContainsFunc(denials, func(denial error) bool { return errors.Is(err, denial) })
}

// RateUnit ends the message of every refusal for a user's rate, and of no other error.
const RateUnit = "calls a second"

// IsOverRate reports whether an error says that a call went no further, since its user was over its rate. It may have come through a relay.
func IsOverRate(err error) bool {
	return status.Code(err) == codes.ResourceExhausted && strings.HasSuffix(err.Error(), RateUnit)
}

// RequireRoot answers with etcd's error unless authentication is off, or the credential is that of a
// user with the root role. It needs no quorum, but without one a denial is not Final. The answer may be out of
// date as soon as it is given, so it serves to turn callers away early: whatever acts for them must check again.
func RequireRoot(ctx context.Context, b Backend, credential []byte) Answer {
	return authorize(ctx, b, credential, "root")
}

// RequireUser is like RequireRoot, but any user will do.
func RequireUser(ctx context.Context, b Backend, credential []byte) Answer {
	return authorize(ctx, b, credential, "")
}

func authorize(ctx context.Context, b Backend, credential []byte, role string) Answer {
	body, _ := proto.Marshal(&pb.AuthUserGetRequest{Name: role}) // The role is valid UTF-8.
	from, name := ActionOf(ctx)
	return await(ctx, b, &Call{
		Command: &api.Command{Op: api.Op_OP_AUTHORIZE, Body: appendAction(body, name), Credential: credential},
		From:    from,
		Tenant:  b.Tenant(credential, 0),
	})
}

// await submits a call that has no Done, and waits for its answer.
func await(ctx context.Context, b Backend, call *Call) Answer {
	answer := make(chan Answer, 1)
	call.Done = func(a Answer) { answer <- a }
	b.Submit(call)
	select {
	case a := <-answer:
		return a
	case <-ctx.Done():
		return Answer{Err: status.FromContextError(ctx.Err()).Err(), Outcome: Refused}
	}
}

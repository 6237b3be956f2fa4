package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// Inspect returns what the replica at endpoint knows of itself and its cluster. The replica
// answers from local knowledge, so this works without a quorum. tlsConfig may be nil. With
// authentication on, the members are withheld unless the certificate names a user.
func Inspect(ctx context.Context, endpoint string, tlsConfig *tls.Config) (*api.Status, error) {
	return inspect(ctx, endpoint, tlsConfig, nil)
}

// InspectAs is Inspect by a user, who logs in at that replica if the members would be withheld otherwise.
func InspectAs(
	ctx context.Context, endpoint string, tlsConfig *tls.Config, user, password string,
) (*api.Status, error) {
	return inspectAs(ctx, endpoint, tlsConfig, user, password, nil)
}

// LastMinute is InspectAs, with the figures that the replica or relay keeps of each second in the last minute.
func LastMinute(ctx context.Context, endpoint string, tlsConfig *tls.Config, user, password string) (*api.Status, error) {
	wanted, err := (&api.InspectRequest{LastMinute: true}).MarshalVT()
	if err != nil {
		return nil, err
	}
	return inspectAs(ctx, endpoint, tlsConfig, user, password, wanted)
}

// inspectAs takes an encoded api.InspectRequest.
func inspectAs(ctx context.Context, endpoint string, tlsConfig *tls.Config, user, password string, wanted []byte) (*api.Status, error) {
	status, err := inspect(ctx, endpoint, tlsConfig, &api.Command{Body: wanted})
	if err != nil || !status.MembersWithheld || user == "" {
		return status, err
	}
	token, err := logInAt(ctx, endpoint, tlsConfig, user, password)
	if errors.Is(err, api.ErrNotServing) { // Without a quorum only root can log in, and anyone may be told why there is none.
		return status, nil
	}
	if err != nil {
		return nil, fmt.Errorf("logging in at %s: %w", endpoint, err)
	}
	return inspect(ctx, endpoint, tlsConfig, &api.Command{Credential: token, Body: wanted})
}

func inspect(ctx context.Context, endpoint string, tlsConfig *tls.Config, as *api.Command) (*api.Status, error) {
	body, err := ask(ctx, endpoint, tlsConfig, api.Kind_KIND_INSPECT, as)
	if err != nil {
		return nil, err
	}
	status := new(api.Status)
	if err := status.UnmarshalVTUnsafe(body); err != nil {
		return nil, fmt.Errorf("%s sent a malformed status: %w", endpoint, err)
	}
	return status, nil
}

// logInAt returns a token from one replica, or none if there is no user or no authentication. Root gets one without a quorum.
func logInAt(ctx context.Context, endpoint string, tlsConfig *tls.Config, user, password string) ([]byte, error) {
	if user == "" {
		return nil, nil
	}
	body, err := proto.Marshal(&pb.AuthenticateRequest{Name: user, Password: password})
	if err != nil {
		return nil, err
	}
	command := &api.Command{Op: api.Op_OP_AUTHENTICATE, Body: api.AllowStaleLogin(body)}
	body, err = ask(ctx, endpoint, tlsConfig, api.Kind_KIND_REQUEST, command)
	if errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var login pb.AuthenticateResponse
	err = proto.Unmarshal(body, &login)
	return []byte(login.Token), err
}

// ask makes one request on a connection of its own, and returns the answer's body.
func ask(ctx context.Context, endpoint string, tlsConfig *tls.Config, kind api.Kind, command *api.Command) ([]byte, error) {
	return askWith(ctx, endpoint, tlsConfig, kind, &api.Request{Command: command})
}

func askWith(ctx context.Context, endpoint string, tlsConfig *tls.Config, kind api.Kind, request *api.Request) ([]byte, error) {
	answer, err := exchange(ctx, parseAddress(endpoint, tlsConfig), kind, request)
	if err != nil {
		if deadline, ok := ctx.Deadline(); ok && !time.Now().Before(deadline) {
			<-ctx.Done() // A socket's timer for the deadline may fire before the context's.
		}
		if ctx.Err() != nil {
			err = ctx.Err()
		}
		return nil, fmt.Errorf("asking %s: %w", endpoint, err)
	}
	return answer.Body, answer.Failure.Err()
}

func exchange(ctx context.Context, to address, kind api.Kind, request *api.Request) (*api.Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := to.connect(ctx, dialSocket)
	if err != nil {
		return nil, err
	}
	request.TimeoutMs = timeoutMs(ctx, time.Now())
	if _, err := conn.Write(api.AppendFrame(nil, kind, request)); err != nil {
		return nil, err
	}
	for frames := api.NewFrameReader(conn, api.MaxServerFrameBytes); ; {
		kind, message, err := frames.Next()
		if err != nil {
			return nil, err
		}
		switch kind {
		case api.Kind_KIND_ANSWER:
			answer := new(api.Answer)
			return answer, answer.UnmarshalVTUnsafe(message)
		case api.Kind_KIND_GOODBYE:
			return nil, goodbye(message)
		}
	}
}

// goodbye returns the reason in a goodbye frame.
func goodbye(message []byte) error {
	var failure api.Failure
	if err := failure.UnmarshalVTUnsafe(message); err != nil {
		return err
	}
	return failure.Err()
}

// timeoutMs is the time left to ctx, rounded up, or zero if it has no deadline.
func timeoutMs(ctx context.Context, now time.Time) uint32 {
	deadline, ok := ctx.Deadline()
	if !ok {
		return 0
	}
	return uint32(min(max(deadline.Sub(now), 0), time.Hour)/time.Millisecond) + 1
}

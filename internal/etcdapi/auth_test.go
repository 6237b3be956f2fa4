package etcdapi

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/service"
)

func TestOutdatedUsersDecideNoLogin(t *testing.T) {
	for name, c := range map[string]struct {
		serving bool
		answer  service.Answer
		want    error
	}{
		"a wrong password":           {true, service.Answer{Err: rpctypes.ErrGRPCAuthFailed}, rpctypes.ErrGRPCAuthFailed},
		"the same, without a quorum": {true, service.Answer{Err: rpctypes.ErrGRPCAuthFailed, Outcome: service.Refused}, errTryElsewhere},
		"a new one, after a removal": {false, service.Answer{Err: rpctypes.ErrGRPCAuthFailed, Outcome: service.Refused}, errTryElsewhere},
		"one that it knows, so that it can say why it does not serve": {false, service.Answer{}, nil},
		"users turned on, after removal":                              {false, service.Answer{Err: rpctypes.ErrGRPCAuthNotEnabled, Outcome: service.Refused}, errTryElsewhere},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.update(func(s *service.Status) { s.Serving = c.serving })
			f.answerAll(t, c.answer)
			if _, err := pb.NewAuthClient(f.dial(t)).Authenticate(t.Context(), &pb.AuthenticateRequest{}); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

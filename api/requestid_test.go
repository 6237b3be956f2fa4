package api

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// An identity is logged, and a checksum of a password would let it be guessed cheaply.
func TestAnIdentitySaysNothingOfAPassword(t *testing.T) {
	for op, request := range map[Op]func(name, password string) proto.Message{
		Op_OP_AUTH_USER_ADD:             func(n, p string) proto.Message { return &pb.AuthUserAddRequest{Name: n, Password: p} },
		Op_OP_AUTH_USER_CHANGE_PASSWORD: func(n, p string) proto.Message { return &pb.AuthUserChangePasswordRequest{Name: n, Password: p} },
	} {
		sequence := func(name, password string) uint64 {
			c := &Command{Op: op}
			c.Body, _ = proto.Marshal(request(name, password))
			if err := c.Name([]string{"client:1:1"}); err != nil {
				t.Fatal(err)
			}
			return c.Sequence
		}
		if sequence("alice", "short") != sequence("alice", "a longer one") {
			t.Errorf("%v: the identity depends on the password", op)
		}
		if sequence("alice", "short") == sequence("bob", "short") {
			t.Errorf("%v: the identity does not depend on the user", op)
		}
	}
}

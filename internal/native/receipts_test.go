package native

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// Receipt takes any token for genuine.
func (*backend) Receipt(token []byte, lapses int64) []byte {
	if _, ok := api.ParseToken(token); !ok {
		return nil
	}
	return append(binary.BigEndian.AppendUint64(bytes.Clone(token), uint64(lapses)), "seal"...)
}

func TestAReceiptServesOnlyWhatOutlivesAToken(t *testing.T) {
	txn := func(op any) *api.Command {
		request := new(pb.RequestOp)
		switch op := op.(type) {
		case *pb.PutRequest:
			request.Request = &pb.RequestOp_RequestPut{RequestPut: op}
		case *pb.DeleteRangeRequest:
			request.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: op}
		case *pb.TxnRequest:
			request.Request = &pb.RequestOp_RequestTxn{RequestTxn: op}
		}
		body, _ := proto.Marshal(&pb.TxnRequest{Failure: []*pb.RequestOp{request}})
		return &api.Command{Op: api.Op_OP_TXN, Body: body}
	}
	contender := []byte("lock/1f")
	simulate(t, func(r rig) {
		token := []byte(api.Token{User: 7, Expires: time.Now().Unix() - 1}.String())
		p := r.connect()
		believed := func(command *api.Command, receipt []byte) bool {
			command.Credential = token
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: command, Receipt: receipt, WantReceipt: receipt == nil}))
			return bytes.Equal(r.calls[len(r.calls)-1].Command.Credential, token)
		}
		now := time.Now().Unix()
		forged := append(bytes.TrimSuffix(r.Receipt(token, now+1), []byte("seal")), "fake"...)
		unsent := r.server.unsentBytes.Load()
		for _, wrong := range [][]byte{nil, token, append(bytes.Clone(token), "fake"...), forged, r.Receipt(token, now)} {
			if believed(&api.Command{Op: api.Op_OP_RANGE}, wrong) || r.server.unsentBytes.Load() != unsent {
				r.Errorf("with the receipt %q, an expired token was believed, or given a receipt", wrong)
			}
		}
		for command, want := range map[*api.Command]bool{
			{Op: api.Op_OP_RANGE}:                                                     true,
			txn(&pb.DeleteRangeRequest{Key: contender}):                               true,
			txn(&pb.PutRequest{Key: contender, IgnoreValue: true, IgnoreLease: true}): true,
			{Op: api.Op_OP_PUT}:                                                       false,
			{Op: api.Op_OP_AUTH_USER_ADD}:                                             false,
			txn(&pb.PutRequest{Key: contender}):                                       false,
			txn(&pb.DeleteRangeRequest{Key: []byte("config")}):                        false,
			txn(&pb.DeleteRangeRequest{Key: contender, RangeEnd: []byte("z")}):        false,
			txn(new(pb.TxnRequest)):                                                   false,
		} {
			if got := believed(command, r.Receipt(token, now+1)); got != want {
				r.Errorf("%v: believed is %v", command, got)
			}
		}
	})
}

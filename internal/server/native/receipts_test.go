package native

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
)

// Receipt takes any token for genuine.
func (*backend) Receipt(token []byte, lapses int64, scope api.Scope) []byte {
	if _, ok := api.ParseToken(token); !ok {
		return nil
	}
	start := binary.BigEndian.AppendUint64(bytes.Clone(token), uint64(lapses))
	seal := sha256.Sum256(slices.Concat(start, scope.Bytes()))
	return slices.Concat(start, seal[:16], scope.Bytes())
}

func rangeOf(request *pb.RangeRequest) *api.Command {
	body, _ := proto.Marshal(request)
	return &api.Command{Op: api.Op_OP_RANGE, Body: body}
}

var contender = []byte("lock/1f")

// stepOf returns a transaction that writes the contender's key again, or else does op.
func stepOf(op any) *api.Command {
	request := new(pb.RequestOp)
	txn := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: contender, Target: pb.Compare_MOD}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: contender, IgnoreValue: true, IgnoreLease: true}}}},
		Failure: []*pb.RequestOp{request},
	}
	switch op := op.(type) {
	case *pb.RangeRequest:
		request.Request = &pb.RequestOp_RequestRange{RequestRange: op}
	case *pb.PutRequest:
		request.Request = &pb.RequestOp_RequestPut{RequestPut: op}
	case *pb.DeleteRangeRequest:
		request.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: op}
	case *pb.TxnRequest:
		request.Request = &pb.RequestOp_RequestTxn{RequestTxn: op}
	case *pb.Compare:
		txn.Compare, txn.Failure = append(txn.Compare, op), nil
	}
	body, _ := proto.Marshal(txn)
	return &api.Command{Op: api.Op_OP_TXN, Body: body}
}

func TestAReceiptServesOnlyWhatOutlivesAToken(t *testing.T) {
	head := func(name string, keysOnly bool) *pb.RangeRequest {
		request := service.HeadOfLine([]byte(name))
		request.KeysOnly = keysOnly
		return request
	}
	const waiter, observer, reader, renewer, nobody = "a waiter", "an observer", "a reader", "a renewer", "nobody"
	simulate(t, func(r rig) {
		token := []byte(api.Token{User: 7, Expires: time.Now().Unix() - 1}.String())
		p := r.connect()
		believed := func(command *api.Command, receipt []byte) bool {
			command.Credential = token
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: command, Receipt: receipt, WantReceipt: receipt == nil}))
			return bytes.Equal(r.calls[len(r.calls)-1].Command.Credential, token)
		}
		now, scope := time.Now().Unix(), api.ScopeOf([]byte("lock/"))
		forged := append(r.Receipt(token, now+1, api.Scope{}), scope[:]...)
		unsent := r.server.unsentBytes.Load()
		for _, wrong := range [][]byte{nil, token, append(bytes.Clone(token), "fake"...), forged, r.Receipt(token, now, scope)} {
			if believed(rangeOf(head("lock", false)), wrong) || r.server.unsentBytes.Load() != unsent {
				r.Errorf("with the receipt %q, an expired token was believed, or given a receipt", wrong)
			}
		}
		for command, whose := range map[*api.Command]string{
			rangeOf(head("lock", false)):                                                 observer,
			rangeOf(&pb.RangeRequest{Key: contender, Revision: 5}):                       reader,
			stepOf(head("lock", true)):                                                   waiter,
			stepOf(&pb.DeleteRangeRequest{Key: contender}):                               waiter,
			stepOf(&pb.PutRequest{Key: contender, IgnoreValue: true, IgnoreLease: true}): waiter,
			stepOf(&pb.RangeRequest{Key: contender, KeysOnly: true}):                     waiter,
			{Op: api.Op_OP_LEASE_RENEW}:                                                  renewer,

			{Op: api.Op_OP_LEASE_GRANT}:               nobody,
			{Op: api.Op_OP_LEASE_REVOKE}:              nobody,
			{Op: api.Op_OP_PUT}:                       nobody,
			{Op: api.Op_OP_AUTH_USER_ADD}:             nobody,
			rangeOf(&pb.RangeRequest{Key: contender}): nobody,
			rangeOf(&pb.RangeRequest{Key: []byte("lock/"), RangeEnd: []byte("z")}): nobody,
			rangeOf(&pb.RangeRequest{Key: contender, Revision: 6}):                 nobody,
			rangeOf(head("another", false)):                                        nobody,
			stepOf(head("another", true)):                                          nobody,
			stepOf(head("lock", false)):                                            nobody,
			stepOf(&pb.RangeRequest{Key: contender}):                               nobody,
			stepOf(&pb.Compare{Key: contender, Target: pb.Compare_VALUE}):          nobody,
			stepOf(&pb.Compare{Key: []byte("config"), Target: pb.Compare_MOD}):     nobody,
			stepOf(&pb.PutRequest{Key: contender}):                                 nobody,
			stepOf(&pb.DeleteRangeRequest{Key: []byte("config")}):                  nobody,
			stepOf(&pb.DeleteRangeRequest{Key: []byte("lock/2f")}):                 nobody,
			stepOf(&pb.DeleteRangeRequest{Key: contender, PrevKv: true}):           nobody,
			stepOf(&pb.DeleteRangeRequest{Key: contender, RangeEnd: []byte("z")}):  nobody,
			stepOf(new(pb.TxnRequest)):                                             nobody,
		} {
			for holder, scope := range map[string]api.Scope{waiter: api.ScopeOf(contender), observer: scope, reader: api.ScopeAt(5), renewer: api.ScopeOfRenewals(), "a watcher": {}} {
				if got := believed(command, r.Receipt(token, now+1, scope)); got != (holder == whose) {
					r.Errorf("%v with the receipt of %s: believed is %v", command, holder, got)
				}
			}
		}
	})
}

func TestAnExpiredTokenGetsNoReceiptForAnotherScope(t *testing.T) {
	simulate(t, func(r rig) {
		now := time.Now().Unix()
		token, p := []byte(api.Token{User: 7, Expires: now - 1}.String()), r.connect()
		own := api.ScopeOf([]byte("own/"))
		p.write(api.AppendFrame(nil, api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{
			Credential: token, Receipt: r.Receipt(token, now+1, own), WantReceipt: true, WantedScope: api.ScopeOf([]byte("another/")).Bytes(),
		}))
		var given api.Receipt
		if p.read(api.Kind_KIND_RECEIPT, &given); api.ScopeOfReceipt(given.Receipt) != own || api.LapseOfReceipt(given.Receipt) <= now+1 {
			r.Errorf("got %q", given.Receipt)
		}
	})
}

func TestNoReceiptIsGivenForAFutureRevision(t *testing.T) {
	simulate(t, func(r rig) {
		token, p := []byte(api.Token{User: 7, Expires: time.Now().Unix() + 60}.String()), r.connect()
		r.mu.Lock()
		r.status.Revision = 5
		r.mu.Unlock()
		for _, revision := range []int64{6, 5} {
			p.control(&api.WatchControl{Credential: token, WantReceipt: true, WantedScope: api.ScopeAt(revision).Bytes()})
		}
		var given api.Receipt
		if p.read(api.Kind_KIND_RECEIPT, &given); api.ScopeOfReceipt(given.Receipt) != api.ScopeAt(5) {
			r.Errorf("got %q", given.Receipt)
		}
	})
}

// A keeper is a backend that keeps receipts, as a relay does.
type keeper struct {
	*backend
	kept, released atomic.Int64
}

func (*keeper) Receipt([]byte, int64, api.Scope) []byte { return nil }

func (k *keeper) KeepReceipt([]byte, api.Scope) func() {
	k.kept.Add(1)
	return func() { k.released.Add(1) }
}

// ignoreNotices keeps the connection from being closed as stalled.
func (p peer) ignoreNotices() { go func() { _, _ = io.Copy(io.Discard, p.conn) }() }

func TestAConnectionThatKeepsChangingItsTokenDoesNotFloodARelay(t *testing.T) {
	simulate(t, func(r rig) {
		k := &keeper{backend: r.backend}
		r.server = NewServer(k, slog.New(slog.DiscardHandler))
		defer r.server.Close()
		p := r.connect()
		p.ignoreNotices()
		const most = allStandInsBytes / standInBytes
		for user := range uint32(2 * most) {
			p.control(&api.WatchControl{Credential: tokenOf(user + 1), WantReceipt: true, WantedScope: api.ScopeOfRenewals().Bytes()})
		}
		if k.kept.Load() > most || k.released.Load() > 0 {
			r.Errorf("%d receipts were kept and %d released", k.kept.Load(), k.released.Load())
		}
		flooded := k.kept.Load()
		r.connect().control(&api.WatchControl{Credential: tokenOf(1), WantReceipt: true, WantedScope: api.ScopeAt(5).Bytes()})
		if k.kept.Load() == flooded {
			r.Error("the flood left another connection no room")
		}
		if time.Sleep(api.ReceiptLife + time.Second); k.released.Load() != k.kept.Load()-1 || r.server.standInRoom.Total() > 0 {
			r.Errorf("of %d receipts, %d lapsed", k.kept.Load(), k.released.Load())
		}
	})
}

func TestAStandInLastsAsLongAsAReceiptAndTheFirstAsLongAsItsConnection(t *testing.T) {
	simulate(t, func(r rig) {
		k := &keeper{backend: r.backend}
		r.server = NewServer(k, slog.New(slog.DiscardHandler))
		defer r.server.Close()
		p, now := r.connect(), time.Now().Unix()
		p.ignoreNotices()
		for _, expires := range []int64{now + 1, now + 50} {
			p.control(&api.WatchControl{Credential: unsignedJWT(expires), WantReceipt: true, WantedScope: api.ScopeOfRenewals().Bytes()})
		}
		for _, wantLapsed := range []int64{0, 1, 1} {
			if time.Sleep(100 * time.Second); k.released.Load() != wantLapsed {
				r.Errorf("%d have lapsed, want %d", k.released.Load(), wantLapsed)
			}
		}
	})
}

func TestARelayKnowsAClientThatConnectsAgainOnlyByItsSecretAndNotForLong(t *testing.T) {
	simulate(t, func(r rig) {
		r.server = NewServer(&keeper{backend: r.backend}, slog.New(slog.DiscardHandler))
		defer r.server.Close()
		token, scope := unsignedJWT(time.Now().Unix()+1), api.ScopeOfRenewals()
		renews := func(token, blank []byte) bool {
			p := r.connect()
			defer p.conn.Close()
			p.control(&api.WatchControl{Credential: token, Receipt: blank, WantReceipt: true, WantedScope: scope.Bytes()})
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: &api.Command{Op: api.Op_OP_LEASE_RENEW, Credential: token}}))
			return bytes.Equal(r.calls[len(r.calls)-1].Command.Credential, token)
		}
		own := api.BlankReceipt(token, [16]byte{1}, scope)
		renews(token, own)
		renews(token, nil)
		time.Sleep(10 * time.Second)
		if renews(token, nil) || renews(token, api.BlankReceipt(token, [16]byte{2}, scope)) || renews(unsignedJWT(time.Now().Unix()-1), own) {
			r.Error("an expired token was believed without its secret")
		}
		if !renews(token, own) {
			r.Error("the client was not known again")
		}
		if time.Sleep(api.ReceiptLife + time.Second); renews(token, own) {
			r.Error("the client was known for too long")
		}
	})
}

func TestARelayStandsInOnlyForWhatAConnectionAskedInTime(t *testing.T) {
	simulate(t, func(r rig) {
		r.server = NewServer(&keeper{backend: r.backend}, slog.New(slog.DiscardHandler))
		defer r.server.Close()
		token, asker, other := unsignedJWT(time.Now().Unix()+1), r.connect(), r.connect()
		reads := func(write func([]byte), revision, scope int64) bool {
			command := rangeOf(&pb.RangeRequest{Key: contender, Revision: revision})
			command.Credential = token
			write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: command, WantReceipt: true, WantedScope: api.ScopeAt(scope).Bytes()}))
			return bytes.Equal(r.calls[len(r.calls)-1].Command.Credential, token)
		}
		reads(asker.write, 5, 5)
		time.Sleep(2 * time.Second)
		if !reads(asker.write, 5, 5) || r.calls[len(r.calls)-1].Scope != api.ScopeAt(5) {
			r.Error("a stream did not outlive its token")
		}
		for range 2 {
			if reads(asker.write, 6, 5) || reads(asker.write, 6, 6) || reads(other.write, 5, 5) {
				r.Error("an expired token began a read")
			}
		}
	})
}

func TestTheReceiptsOfAJWTCannotBeRenewedForEver(t *testing.T) {
	simulate(t, func(r rig) {
		now := time.Now().Unix()
		token, p := unsignedJWT(now+5-24*60*60), r.connect()
		p.control(&api.WatchControl{Credential: token, Receipt: r.Receipt(token, now+1, api.Scope{}), WantReceipt: true})
		var given api.Receipt
		p.read(api.Kind_KIND_RECEIPT, &given)
		if left := api.LapseOfReceipt(given.Receipt) - now; left != 5 {
			r.Errorf("5 s before the limit, a receipt was given for %d s", left)
		}
		token = unsignedJWT(now - 24*60*60)
		renewal := &api.Command{Op: api.Op_OP_LEASE_RENEW, Credential: token}
		p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: renewal, Receipt: r.Receipt(token, now+30, api.ScopeOfRenewals())}))
		if !service.IsBadToken(r.calls[len(r.calls)-1].Command.Credential) {
			r.Error("a token was believed at the limit")
		}
	})
}

// unsignedJWT is enough for a server, which leaves signatures to its backend.
func unsignedJWT(expires int64) []byte {
	text, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"username": "u", "exp": expires}).SigningString()
	return []byte(text + ".")
}

func TestAnExpiredJWTWatchesOnlyTheRangeOfItsReceipt(t *testing.T) {
	simulate(t, func(r rig) {
		r.mu.Lock()
		r.status.AuthEnabled, r.status.ClusterVersion = true, version.Fourth
		r.mu.Unlock()
		now := time.Now().Unix()
		token, c := unsignedJWT(now-1), &conn{server: r.server}
		line, ofRange := api.ScopeOf([]byte("lock/")), api.ScopeOfWatch([]byte("a"), []byte("c"))
		allowed := func(receipt []byte, key, end string) bool {
			create := &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end)}
			request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
			return c.checkWatch(request, token, receipt) == request
		}
		for watch, needs := range map[[2]string]api.Scope{
			{"a", "c"}: ofRange, {"lock/", "lock0"}: line, {"lock/1f", ""}: line, {"lock/inner/1f", ""}: line,
			{"a", "d"}: {9}, {"ac", ""}: {9}, {"lock", ""}: {9}, {"lock/", "z"}: {9}, {"lock/1f", "\x00"}: {9}, {"locker/1f", ""}: {9},
		} {
			for _, scope := range []api.Scope{{}, api.ScopeOfRenewals(), api.ScopeAt(5), api.ScopeOf(contender), line, ofRange} {
				if got := allowed(r.Receipt(token, now+1, scope), watch[0], watch[1]); got != (scope == needs) {
					r.Errorf("%q with the scope %x: allowed is %v", watch, scope, got)
				}
			}
		}
		forged := append(r.Receipt(token, now+1, api.Scope{}), ofRange[:]...)
		for _, wrong := range [][]byte{nil, forged, r.Receipt(token, now, ofRange), r.Receipt(unsignedJWT(now+9), now+1, ofRange)} {
			if allowed(wrong, "a", "c") {
				r.Errorf("the receipt %q served", wrong)
			}
		}
	})
}

// A broker is a keeper that hands its receipts on. Its replicas accept one receipt, and never answer about another.
type broker struct {
	*keeper
	good, unanswered []byte
	adopted          [][]byte
	shared           int
}

func (b *broker) ShareReceipt(_ []byte, _ api.Scope, give func([]byte)) { b.shared++; give(b.good) }
func (b *broker) AdoptReceipt(receipt []byte)                           { b.adopted = append(b.adopted, receipt) }

func (b *broker) Submit(call *service.Call) {
	switch {
	case call.Receipt == nil:
		b.keeper.Submit(call)
	case bytes.Equal(call.Receipt, b.good):
		call.Done(service.Answer{})
	case !bytes.Equal(call.Receipt, b.unanswered):
		call.Done(service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken})
	}
}

// B1404.
func TestARelayTakesAnExpiredJWTOnlyWithAReceiptThatAReplicaAccepts(t *testing.T) {
	simulate(t, func(r rig) {
		now := time.Now().Unix()
		token, scope := unsignedJWT(now-1), api.ScopeOfRenewals()
		b := &broker{keeper: &keeper{backend: r.backend}, good: r.Receipt(token, now+30, scope), unanswered: r.Receipt(token, now+31, scope)}
		r.server = NewServer(b, slog.New(slog.DiscardHandler))
		defer r.server.Close()
		send := func(p peer, op api.Op, token, receipt []byte) {
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: &api.Command{Op: op, Credential: token}, Receipt: receipt}))
		}
		believes := func(p peer, op api.Op, token, receipt []byte) bool {
			send(p, op, token, receipt)
			return bytes.Equal(r.calls[len(r.calls)-1].Command.Credential, token)
		}
		holder, thief, forged := r.connect(), r.connect(), r.Receipt(token, now+32, scope)
		if !believes(holder, api.Op_OP_LEASE_RENEW, token, b.good) || believes(holder, api.Op_OP_PUT, token, b.good) {
			r.Error("a good receipt did not serve for renewals, and for those alone")
		}
		if believes(thief, api.Op_OP_LEASE_RENEW, token, forged) || believes(holder, api.Op_OP_LEASE_RENEW, unsignedJWT(now-2), b.good) {
			r.Error("a forged receipt served, or one for another token")
		}
		if len(b.adopted) != 1 {
			r.Errorf("the relay adopted %q", b.adopted)
		}

		var answer api.Answer
		send(holder, api.Op_OP_AUTHORIZE, token, forged)
		if holder.read(api.Kind_KIND_ANSWER, &answer); answer.Failure == nil {
			r.Error("a stand-in vouched for another relay's forged receipt")
		}
		for _, p := range []peer{holder, thief} {
			p.control(&api.WatchControl{Credential: token, WantReceipt: true, WantedScope: scope.Bytes()})
		}
		var given api.Receipt
		if holder.read(api.Kind_KIND_RECEIPT, &given); !bytes.Equal(given.Receipt, b.good) || b.shared != 1 {
			r.Errorf("%d connections were given a receipt, and its holder %q", b.shared, given.Receipt)
		}

		var why api.Failure
		send(thief, api.Op_OP_LEASE_RENEW, token, b.unanswered)
		if thief.read(api.Kind_KIND_GOODBYE, &why); !errors.Is(why.Err(), api.ErrNotServing) {
			r.Errorf("when no replica answered, the connection ended with %v", why.Err())
		}
	})
}

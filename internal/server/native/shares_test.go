package native

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// withUsers is simulate with authentication on.
func withUsers(t *testing.T, test func(rig)) {
	simulate(t, func(r rig) {
		r.mu.Lock()
		r.status.AuthEnabled = true
		r.mu.Unlock()
		test(r)
	})
}

func tokenOf(user uint32) []byte {
	return []byte(api.Token{User: user, Expires: time.Now().Add(time.Hour).Unix()}.String())
}

func callFrame(op api.Op, credential []byte, bodyBytes int) []byte {
	command := &api.Command{Op: op, Credential: credential, Body: make([]byte, bodyBytes)}
	return api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: command})
}

func (r rig) callsOf(party share.Tenant) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, call := range r.calls {
		if call.Tenant == party {
			n++
		}
	}
	return n
}

func TestStrangersShareOneAllowanceOfTime(t *testing.T) {
	withUsers(t, func(r rig) {
		for range 4 {
			r.connect().write(bytes.Repeat(callFrame(api.Op_OP_TXN, nil, 1<<20), 10))
		}
		r.connect().write(bytes.Repeat(callFrame(api.Op_OP_TXN, tokenOf(1), 8<<10), 1000))
		r.connect().write(callFrame(api.Op_OP_AUTHENTICATE, nil, 20))
		if users, logins := r.callsOf(share.User(1)), r.callsOf(0); users != 1000 || logins != 1 {
			r.Errorf("%d of a user's calls and %d logins got through", users, logins)
		}
		time.Sleep(2 * time.Second)
		if n := r.callsOf(share.Unauthenticated); n < 4 || n > 8 {
			r.Errorf("strangers got %d MiB to the backend in two seconds", n)
		}
	})
}

func TestNobodyIsAStrangerWithAuthenticationOff(t *testing.T) {
	simulate(t, func(r rig) {
		r.connect().write(bytes.Repeat(callFrame(api.Op_OP_TXN, nil, 1<<20), 10))
		if n := r.callsOf(0); n != 10 {
			r.Errorf("%d calls of 10 got through at once", n)
		}
	})
}

func TestAWatchStreamDoesNotKeepItsFrame(t *testing.T) {
	simulate(t, func(r rig) {
		control := &api.WatchControl{Open: true, Credential: tokenOf(1)}
		padding := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20))
		control.ProtoReflect().SetUnknown(padding)
		r.connect().control(control)
		if kept := cap(r.sources[0].credential); kept > 1<<10 {
			r.Errorf("the credential holds on to %d bytes", kept)
		}
	})
}

func TestNoPartyTakesAllWatchStreams(t *testing.T) {
	withUsers(t, func(r rig) {
		r.server.streams = share.NewLimit(64)
		for _, credential := range [][]byte{nil, tokenOf(1)} {
			for range 8 {
				p := r.connect()
				go io.Copy(io.Discard, p.conn)
				for id := range uint64(16) {
					p.control(&api.WatchControl{Stream: id, Open: true, Credential: credential})
				}
			}
			if credential == nil && len(r.sources) > 4 {
				r.Errorf("strangers have %d streams of 64", len(r.sources))
			}
		}
		before := len(r.sources)
		r.connect().control(&api.WatchControl{Open: true, Credential: tokenOf(2)})
		if len(r.sources) != before+1 {
			r.Error("another user could not watch")
		}
	})
}

func TestUnfinishedFramesAreCounted(t *testing.T) {
	withUsers(t, func(r rig) {
		frame := callFrame(api.Op_OP_PUT, nil, 1<<20)
		read := make(chan struct{}, 100)
		for range cap(read) {
			p := r.connect()
			go func() {
				p.conn.Write(frame[:len(frame)-1])
				read <- struct{}{}
			}()
		}
		synctest.Wait()
		if len(read) > 5 {
			r.Errorf("%d MiB are held for strangers", len(read))
		}
		introduction := api.AppendFrame(nil, api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: tokenOf(1)})
		r.connect().write(slices.Concat(introduction, callFrame(api.Op_OP_PUT, tokenOf(1), 1<<20)))
		if r.callsOf(share.User(1)) != 1 {
			r.Error("a user's large call had to wait")
		}
	})
}

func TestOneUsersUnreadAnswersLeaveRoomForAnothers(t *testing.T) {
	withUsers(t, func(r rig) {
		r.server.LimitUnsent(16 << 20)
		body := make([]byte, 1<<20)
		var last peer
		for i := range 51 {
			last = r.connect()
			last.write(callFrame(api.Op_OP_RANGE, tokenOf(uint32(1+i/50)), 0))
			r.calls[i].Done(service.Answer{Body: body})
		}
		if a := last.answer(); len(a.Body) != len(body) {
			r.Errorf("the other user got %v", a.Failure)
		}
	})
}

func TestOnlyUsersAreToldTheMembersOnInspection(t *testing.T) {
	withUsers(t, func(r rig) {
		for members, credential := range [][]byte{nil, tokenOf(1)} {
			p := r.connect()
			request := &api.Request{Command: &api.Command{Credential: credential}}
			p.write(api.AppendFrame(nil, api.Kind_KIND_INSPECT, request))
			var status api.Status
			err := status.UnmarshalVTUnsafe(p.answer().Body)
			if err != nil || len(status.Members) != members || status.MembersWithheld != (members == 0) {
				r.Errorf("with credential %q: %v, %v", credential, &status, err)
			}
		}
	})
}

func TestAPanicEndsOnlyItsConnection(t *testing.T) {
	simulate(t, func(r rig) {
		p, other := r.connect(), r.connect()
		p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: &api.Command{Body: []byte("panic")}}))
		p.read(api.Kind_KIND_GOODBYE, new(api.Failure))
		other.request(1)
		if len(r.calls) != 1 {
			r.Error("the other connection is not served")
		}
	})
}

type addressedConn struct {
	net.Conn
	ip string
}

func (c addressedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.ip)} }

func TestARelayCanBeKnownByItsAddress(t *testing.T) {
	for ip, many := range map[string]bool{"10.0.0.7": true, "10.0.1.7": false} {
		simulate(t, func(r rig) {
			r.server.TrustRelays([]net.IPNet{{IP: net.ParseIP("10.0.0.0"), Mask: net.CIDRMask(24, 32)}})
			near, far := net.Pipe()
			go r.server.ServeConn(addressedConn{far, ip})
			p := peer{r, near, nil}
			for origin := range uint32(2) {
				p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Origin: origin + 1}))
			}
			if a, b := r.calls[0], r.calls[1]; (a.Client != b.Client) != many || a.Tenant != b.Tenant {
				r.Errorf("from %s, two origins count as %v and %v", ip, a.Holder(), b.Holder())
			}
		})
	}
}

func TestAWritesResultIsNotDroppedBehindOtherAnswers(t *testing.T) {
	simulate(t, func(r rig) {
		r.server.LimitUnsent(16 << 20)
		p, result := r.connect(), make([]byte, 5<<20)
		p.request(2)
		for range 20 {
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: &api.Command{Session: 1}}))
		}
		r.calls[0].Done(service.Answer{Body: make([]byte, 40<<20)})
		for _, call := range r.calls[1:] {
			call.Done(service.Answer{Body: result})
		}
		if held := r.server.unsentBytes.Load(); held > (40+32+5)<<20 {
			r.Errorf("%d bytes held", held)
		}
		p.answer()
		if a := p.answer(); a.Outcome != api.Outcome_OUTCOME_UNKNOWN || !errors.Is(a.Failure.Err(), api.ErrNoRoom) {
			r.Errorf("a read that had no room got %v, %v", a.Outcome, a.Failure)
		}
		if a := p.answer(); len(a.Body) != len(result) {
			r.Errorf("a write got %v", a.Failure)
		}
	})
}

func TestOneSlowReaderCannotOverdrawTheLimitForOthers(t *testing.T) {
	huge := make([]byte, 50<<20)
	for name, burden := range map[string]func(rig, peer){
		"one answer": func(r rig, p peer) {
			p.request(1)
			r.calls[len(r.calls)-1].Done(service.Answer{Body: huge})
		},
		"one event on many watches": func(r rig, p peer) {
			for id := range uint64(50) {
				p.control(&api.WatchControl{Stream: id, Open: true})
			}
			for _, source := range r.sources[len(r.sources)-50:] {
				source.Send(nil, huge[:1<<20])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r rig) {
				r.server.LimitUnsent(20 << 20)
				burden(r, r.connect())
				for bytes, fits := range map[int]bool{10 << 10: true, 1 << 20: true, len(huge): false} {
					other := r.connect()
					other.request(1)
					r.calls[len(r.calls)-1].Done(service.Answer{Body: huge[:bytes]})
					if a := other.answer(); (len(a.Body) == bytes) != fits {
						r.Errorf("another client's answer of %d bytes: %v", bytes, a.Failure)
					}
				}
			})
		})
	}
}

func TestStrangersDoNotKeepAnOperatorFromAskingForTheStatus(t *testing.T) {
	withUsers(t, func(r rig) {
		for range 40 {
			r.connect().write(bytes.Repeat(callFrame(api.Op_OP_TXN, nil, 1<<20), 2))
		}
		p, began := r.connect(), time.Now()
		inspect := api.AppendFrame(nil, api.Kind_KIND_INSPECT, &api.Request{})
		p.write(inspect)
		if a := p.answer(); a.Failure != nil || time.Since(began) > 10*time.Millisecond {
			r.Errorf("after %v it got %v", time.Since(began), a.Failure)
		}
	})
}

// The backend asks for room beforehand, as a replica and a relay do, and answers those that have it.
func TestABurstOfWritesLosesNoLargeResult(t *testing.T) {
	simulate(t, func(r rig) {
		r.server.LimitUnsent(16 << 20)
		p, result := r.connect(), make([]byte, 5<<20)
		for range 20 {
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: &api.Command{Op: api.Op_OP_TXN, Session: 1}}))
		}
		var lost error
		unread := 0
		for _, call := range r.calls {
			for ; !call.Room.Reserve(len(result)); unread-- {
				lost = cmp.Or(lost, p.answer().Failure.Err())
				synctest.Wait()
			}
			call.Done(service.Answer{Body: result})
			unread++
		}
		for range unread {
			lost = cmp.Or(lost, p.answer().Failure.Err())
		}
		if lost != nil {
			r.Error(lost)
		}
	})
}

func TestAWriteIsAbandonedWithItsConnection(t *testing.T) {
	simulate(t, func(r rig) {
		p := r.connect()
		p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: &api.Command{Op: api.Op_OP_TXN, Session: 1}}))
		room := r.calls[0].Room
		early := room.Abandoned()
		p.conn.Close()
		if synctest.Wait(); early || !room.Abandoned() {
			r.Errorf("abandoned: %v while it is open, and %v afterwards", early, room.Abandoned())
		}
	})
}

func TestALargeAnswerDoesNotWaitForAnothersOverdraft(t *testing.T) {
	simulate(t, func(r rig) {
		r.server.LimitUnsent(20 << 20)
		huge := make([]byte, 50<<20)
		r.connect().request(1)
		r.calls[0].Done(service.Answer{Body: huge})
		other := r.connect()
		other.request(1)
		r.calls[1].Done(service.Answer{Body: huge[:10<<20]})
		if err := other.answer().Failure.Err(); err != nil {
			r.Error(err)
		}
	})
}

func TestWritesWaitForRoomForTheirResults(t *testing.T) {
	simulate(t, func(r rig) {
		r.server.LimitUnsent(16 << 20)
		p, result := r.connect(), make([]byte, 5<<20)
		request := api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: &api.Command{Op: api.Op_OP_TXN, Session: 1}})
		p.write(bytes.Repeat(request, 20))
		for waiting := r.calls; len(waiting) > 0; {
			ran := 0
			for ; ran < len(waiting) && (waiting[ran].Room == nil || waiting[ran].Room.Reserve(8<<20)); ran++ {
				waiting[ran].Done(service.Answer{Body: result})
			}
			if held := r.server.unsentBytes.Load(); ran == 0 || held > 64<<20 {
				r.Fatalf("%d writes ran, and %d bytes are held", ran, held)
			}
			r.connect().write(request)
			other := r.calls[len(r.calls)-1]
			if other.Room != nil && !other.Room.Reserve(service.DefaultRequestBytes) {
				r.Error("another client has no room for one value")
			}
			other.Done(service.Answer{})
			for range ran {
				if a := p.answer(); len(a.Body) != len(result) {
					r.Fatal(a.Failure)
				}
			}
			synctest.Wait()
			waiting = waiting[ran:]
		}
		if held := r.server.spareRoom.Total(); held != 0 {
			r.Errorf("%d bytes are left", held)
		}
	})
}

func TestASlowReaderLeavesRoomForAnothersCostlyWrite(t *testing.T) {
	simulate(t, func(r rig) {
		r.server.LimitUnsent(20 << 20)
		request := api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: &api.Command{Op: api.Op_OP_TXN, Session: 1}})
		r.connect().write(bytes.Repeat(request, 20))
		for _, call := range r.calls {
			if call.Room.Reserve(8 << 20) {
				call.Done(service.Answer{Body: make([]byte, 6<<20)})
			} else {
				defer call.Done(service.Answer{})
			}
		}
		r.connect().write(request)
		other := r.calls[len(r.calls)-1]
		if !other.Room.Reserve(8 << 20) {
			r.Error("another client at its address has no room")
		}
		other.Done(service.Answer{})
	})
}

func TestAWaitingResultGoesOnlyToItsSenderAndOnlyWhileItWaits(t *testing.T) {
	for name, end := range map[string]func(peer){
		"it is read":            func(p peer) { p.answer(); p.answer() },
		"its connection closes": func(p peer) { p.conn.Close() },
	} {
		simulate(t, func(r rig) {
			write := func(p peer, credential string, a service.Answer) {
				command := &api.Command{Op: api.Op_OP_TXN, Session: 1, Sequence: 1}
				p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: command}))
				call := r.calls[len(r.calls)-1]
				if call.Command.Credential = []byte(credential); a.Err == nil {
					r.calls[0].Done(service.Answer{Body: make([]byte, 2<<20)})
				}
				call.Done(a)
			}
			retry := func(credential string) string {
				p := r.connect()
				write(p, credential, service.Answer{Err: api.ErrResultDropped})
				return string(p.answer().Body)
			}
			p := r.connect()
			p.request(1)
			write(p, "own", service.Answer{Body: []byte("result")})
			if own, other := retry("own"), retry("other"); own != "result" || other != "" {
				r.Errorf("its sender got %q, and another %q", own, other)
			}
			end(p)
			if synctest.Wait(); retry("own") != "" {
				r.Errorf("it is held after %s", name)
			}
		})
	}
}

func TestAWaitingResultGoesToAnyTokenOfItsUser(t *testing.T) {
	simulate(t, func(r rig) {
		write := func(token api.Token, a service.Answer) peer {
			p, command := r.connect(), &api.Command{Op: api.Op_OP_TXN, Session: 1, Sequence: 1}
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: command}))
			call := r.calls[len(r.calls)-1]
			call.Command.Credential = []byte(token.String())
			call.Done(a)
			return p
		}
		write(api.Token{User: 1, Expires: 1}, service.Answer{Body: make([]byte, 3<<20)})
		for user, want := range map[uint32]int{1: 3 << 20, 2: 0} {
			if a := write(api.Token{User: user, Expires: 2}, service.Answer{Err: api.ErrResultDropped}).answer(); len(a.Body) != want {
				r.Errorf("user %d got %d bytes", user, len(a.Body))
			}
		}
	})
}

// What is ahead of it may all be in the kernel's buffer.
func TestALargeResultIsHandedOverThoughNothingIsQueuedAheadOfIt(t *testing.T) {
	simulate(t, func(r rig) {
		write := func(a service.Answer) peer {
			p, command := r.connect(), &api.Command{Op: api.Op_OP_TXN, Session: 1, Sequence: 1}
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: command}))
			r.calls[len(r.calls)-1].Done(a)
			return p
		}
		write(service.Answer{Body: make([]byte, 3<<20)})
		if a := write(service.Answer{Err: api.ErrResultDropped}).answer(); len(a.Body) != 3<<20 {
			r.Errorf("the retry got %v", a.Failure)
		}
	})
}

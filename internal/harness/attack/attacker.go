package attack

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// A user is one of those that the lab makes. Each has its name for a password.
type user string

const (
	stranger  user = ""
	root      user = "root"
	bystander user = "bystander" // it may use the keys of the well-behaved load
	writer    user = "writer"    // it may read and write under attackedKeys
	reader    user = "reader"    // it may only read there
	powerless user = "powerless" // it may only log in

	attackedKeys = "/attacked/"
	// redialAfter keeps an attacker that is hung up on from spending the machine on reconnecting.
	redialAfter = 20 * time.Millisecond
)

// An attacker is one hostile client of one replica or relay. It ignores every request to back off.
type attacker struct {
	address string
	conn    *grpc.ClientConn
	tokens  map[user]string

	mu       sync.Mutex
	outcomes map[string]int
}

// Perform is the attacker's process. It prepares an attack and prints a line, begins at the first byte
// of its input, and at the end of its input prints what the attack met with.
func Perform(ctx context.Context, name, address string, in io.Reader, out io.Writer) error {
	attack, err := find(name)
	if err != nil {
		return err
	}
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer conn.Close()
	a := &attacker{address: address, conn: conn, tokens: map[user]string{}, outcomes: map[string]int{}}
	for _, u := range []user{writer, reader, powerless} {
		request := &pb.AuthenticateRequest{Name: string(u), Password: string(u)}
		login, err := pb.NewAuthClient(conn).Authenticate(ctx, request, grpc.WaitForReady(true))
		if err != nil {
			return fmt.Errorf("logging in: %w", err)
		}
		a.tokens[u] = login.Token
	}
	if attack.prepare != nil {
		if err := attack.prepare(ctx, a); err != nil {
			return fmt.Errorf("preparing %s: %w", name, err)
		}
	}
	fmt.Fprintln(out, "ready")
	if _, err := in.Read(make([]byte, 1)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go attack.run(ctx, a)
	_, err = io.Copy(io.Discard, in)
	fmt.Fprintln(out, a.summary())
	return err
}

func (a *attacker) count(outcome string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.outcomes[outcome]++
}

func (a *attacker) note(err error) { a.count(status.Code(err).String()) }

// summary gives the commonest outcomes, so that an attack which never got going is seen for what it is.
func (a *attacker) summary() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	names := slices.SortedFunc(maps.Keys(a.outcomes), func(x, y string) int { return a.outcomes[y] - a.outcomes[x] })
	var parts []string
	for _, name := range names[:min(len(names), 3)] {
		parts = append(parts, fmt.Sprint(a.outcomes[name], " ", name))
	}
	return strings.Join(parts, ", ")
}

func (a *attacker) as(ctx context.Context, u user) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "token", a.tokens[u])
}

// repeat calls step from several goroutines until ctx ends.
func repeat(ctx context.Context, goroutines int, step func()) {
	var running sync.WaitGroup
	for range goroutines {
		running.Go(func() {
			for ctx.Err() == nil {
				step()
			}
		})
	}
	running.Wait()
}

// connect keeps several connections in use. Each lasts until use returns, and is then replaced.
func (a *attacker) connect(ctx context.Context, connections int, use func(net.Conn)) {
	repeat(ctx, connections, func() {
		defer time.Sleep(redialAfter)
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", a.address)
		if err != nil {
			a.count("not connected")
			return
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		use(conn)
		a.count("connections ended")
	})
}

// converse writes frames of the native protocol, and reads what comes back, until the connection ends.
// Next returns nil when there is no more to send. If window is positive, it limits the unanswered sends.
func (a *attacker) converse(conn net.Conn, window int, next func(n uint64) []byte) {
	answered, ended := make(chan struct{}, window), make(chan struct{})
	go func() {
		defer close(ended)
		a.listen(conn, answered)
	}()
	_, err := io.WriteString(conn, api.Preface)
	for n := uint64(1); err == nil; n++ {
		if window > 0 && n > uint64(window) {
			select {
			case <-answered:
			case <-ended:
				return
			}
		}
		frames := next(n)
		if frames == nil {
			break
		}
		a.count("sent")
		_, err = conn.Write(frames)
	}
	<-ended
}

func (a *attacker) listen(conn net.Conn, answered chan<- struct{}) {
	frames := api.NewFrameReader(conn, api.MaxServerFrameBytes)
	for {
		kind, message, err := frames.Next()
		if err != nil {
			return
		}
		var answer api.Answer
		var data api.WatchData
		switch {
		case kind == api.Kind_KIND_ANSWER && answer.UnmarshalVTUnsafe(message) == nil:
			a.noteFailure(answer.Failure)
			select {
			case answered <- struct{}{}:
			default:
			}
		case kind == api.Kind_KIND_WATCH_DATA && data.UnmarshalVTUnsafe(message) == nil:
			a.noteFailure(data.End)
		}
	}
}

func (a *attacker) noteFailure(f *api.Failure) {
	if f == nil {
		a.note(nil)
		return
	}
	a.note(f.Err())
}

// flood keeps so many of one command unanswered, on one native connection.
func (a *attacker) flood(ctx context.Context, u user, op api.Op, body []byte, window int) {
	a.connect(ctx, 1, func(conn net.Conn) {
		a.converse(conn, window, func(n uint64) []byte {
			return requestFrame(n, &api.Command{Op: op, Body: body, Credential: []byte(a.tokens[u])})
		})
	})
}

func requestFrame(id uint64, c *api.Command) []byte {
	return api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: id, Command: c})
}

func encode(m proto.Message) []byte {
	b, _ := proto.Marshal(m) // It fails only for a string that is not UTF-8.
	return b
}

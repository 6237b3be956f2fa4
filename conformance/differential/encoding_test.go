package differential

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/conformance/internal/encodings"
	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

// Every gRPC connection of this package decodes strictly. This file does the same for the native
// protocol and for a relay, and tries the reverse: requests that are not canonical.

func TestOddlyEncodedRequests(t *testing.T) {
	t.Parallel()
	runSequence(newPair(t, scrambledGRPC), *firstSeed, scrambledGRPC)
}

func TestThroughARelay(t *testing.T) {
	t.Parallel()
	runSequence(newPair(t, relayedGRPC), *firstSeed, relayedGRPC)
}

// tapped returns endpoints that lead to the given ones. The test fails if a replica sends anything
// through them, in the native protocol, that is not canonical.
func tapped(t *testing.T, endpoints []string) (taps []string) {
	for _, endpoint := range endpoints {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		var running sync.WaitGroup
		running.Go(func() {
			for {
				client, err := l.Accept()
				if err != nil {
					return
				}
				running.Go(func() { new(tap).run(t, client, endpoint) })
			}
		})
		t.Cleanup(func() {
			l.Close()
			running.Wait()
		})
		taps = append(taps, l.Addr().String())
	}
	return taps
}

// A tap follows one connection.
type tap struct {
	ops sync.Map // the api.Op of each request's ID
}

func (p *tap) run(t *testing.T, client net.Conn, endpoint string) {
	defer client.Close()
	replica, err := net.Dial("tcp", endpoint)
	if err != nil {
		return
	}
	defer replica.Close()
	requests := bufio.NewReader(client)
	preface, _ := requests.Peek(len(api.Preface))
	native := string(preface) == api.Preface
	go func() {
		defer replica.Close()
		if native {
			_, _ = io.CopyN(replica, requests, int64(len(api.Preface)))
			p.passRequests(replica, requests)
		} else {
			_, _ = io.Copy(replica, requests)
		}
	}()
	if !native {
		_, _ = io.Copy(client, replica)
		return
	}
	frames := api.NewFrameReader(io.TeeReader(replica, client), api.MaxServerFrameBytes)
	for {
		kind, message, err := frames.Next()
		if err != nil {
			return
		}
		err = p.check(kind, message)
		if err != nil && !t.Failed() {
			t.Errorf("in a %v frame: %v", kind, err)
		}
	}
}

// passRequests notes each request before the replica can answer it.
func (p *tap) passRequests(replica io.Writer, client io.Reader) {
	frames := api.NewFrameReader(client, api.MaxClientFrameBytes)
	for {
		kind, message, err := frames.Next()
		if err != nil {
			return
		}
		var request api.Request
		if kind == api.Kind_KIND_REQUEST && proto.Unmarshal(message, &request) == nil {
			p.ops.Store(request.Id, request.Command.GetOp())
		}
		_, _ = replica.Write(api.AppendFrame(nil, kind, verbatim(message))) // The other direction notices a failure.
	}
}

// verbatim is an api.Message that is already encoded.
type verbatim []byte

func (v verbatim) SizeVT() int                                  { return len(v) }
func (v verbatim) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, v), nil }

func (p *tap) check(kind api.Kind, message []byte) error {
	switch kind {
	case api.Kind_KIND_NOTICE:
		return encodings.Decode(message, new(api.Notice))
	case api.Kind_KIND_WATCH_DATA:
		data := new(api.WatchData)
		err := encodings.Decode(message, data)
		if err != nil {
			return err
		}
		return encodings.Decode(data.Response, new(pb.WatchResponse))
	case api.Kind_KIND_ANSWER:
		answer := new(api.Answer)
		err := encodings.Decode(message, answer)
		op, _ := p.ops.LoadAndDelete(answer.Id)
		if err != nil || len(answer.Body) == 0 {
			return err
		}
		response, err := responseTo(op.(api.Op))
		if err != nil {
			return err
		}
		return encodings.Decode(answer.Body, response)
	default:
		return encodings.Decode(message, new(api.Failure))
	}
}

// responseTo finds etcd's message by the operation's name: OP_LEASE_GRANT has LeaseGrantResponse.
func responseTo(op api.Op) (proto.Message, error) {
	name := ""
	for _, word := range strings.Split(op.String(), "_")[1:] {
		name += word[:1] + strings.ToLower(word[1:])
	}
	name = strings.NewReplacer("Compact", "Compaction", "Renew", "KeepAlive", "LeaseList", "LeaseLeases", "Kv", "KV").
		Replace(name)
	found, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("etcdserverpb." + name + "Response"))
	if err != nil {
		return nil, fmt.Errorf("the response to %v: %w", op, err)
	}
	return found.New().Interface(), nil
}

// newDriver connects to one side in the given way. Raw is the plain connection to each of its servers.
func newDriver(t *testing.T, way target.Client, endpoints []string, raw *rawDriver) driver {
	switch way {
	case plainGRPC:
		return raw
	case scrambledGRPC:
		return newRawDriver(t, endpoints, encodings.Scrambled())
	case relayedGRPC:
		return newRawDriver(t, target.Relay(t, endpoints))
	case target.Native:
		endpoints = tapped(t, endpoints)
	}
	return clientDriver{way.Connect(t, endpoints), raw}
}

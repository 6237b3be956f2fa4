package main

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestGRPCWorksOverHTTP1(t *testing.T) {
	c := localtest.Start(t, 1)
	defer http.DefaultClient.CloseIdleConnections()
	framed := func(m proto.Message) []byte {
		b, _ := proto.Marshal(m)
		return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(b))), b...)
	}
	call := func(method string, body io.Reader) *http.Response {
		req, _ := http.NewRequestWithContext(patient(t), http.MethodPost, "http://"+strings.TrimPrefix(c.Endpoints()[0], "http://")+method, body)
		req.Header.Set("Content-Type", "application/grpc")
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		if resp.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s", method, resp.Status)
		}
		return resp
	}
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}
	more, requests := io.Pipe()
	defer requests.Close()
	watch := call(pb.Watch_Watch_FullMethodName, io.MultiReader(bytes.NewReader(framed(create)), more))
	defer watch.Body.Close()
	for key, want := range map[string]string{"k": "0", "": "3"} {
		resp := call(pb.KV_Put_FullMethodName, bytes.NewReader(framed(&pb.PutRequest{Key: []byte(key)})))
		_, _ = io.Copy(io.Discard, resp.Body)
		if resp.Body.Close(); resp.Trailer.Get("Grpc-Status") != want {
			t.Errorf("the put of %q ended with %v", key, resp.Trailer)
		}
	}
	for seen := new(pb.WatchResponse); len(seen.Events) == 0; {
		head := make([]byte, 5)
		_, err := io.ReadFull(watch.Body, head)
		must(t, err)
		message := make([]byte, binary.BigEndian.Uint32(head[1:]))
		_, err = io.ReadFull(watch.Body, message)
		must(t, err)
		must(t, proto.Unmarshal(message, seen))
	}
}

func TestARelayThatStopsAnswersTheJSONWritesThatItHasTaken(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx := patient(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l.Close()
	url := "http://" + l.Addr().String()
	relay := exec.CommandContext(t.Context(), localtest.Binary(t), "relay", "--endpoints", c.Endpoints()[0], "--listen-client-urls", url)
	must(t, relay.Start())
	t.Cleanup(func() { _ = relay.Wait() })
	eventually(t, func() error { _, err := connect(t, url).Get(ctx, "k"); return err })
	var answered atomic.Int32
	var writers sync.WaitGroup
	unanswered := make([]string, 64)
	for w := range unanswered {
		writers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				unanswered[w] = fmt.Sprint(w, "/", n)
				key := base64.StdEncoding.EncodeToString([]byte(unanswered[w]))
				resp, err := http.Post(url+"/v3/kv/put", "", strings.NewReader(`{"key":"`+key+`"}`))
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
				answered.Add(1)
			}
		})
	}
	for answered.Load() < 500 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	must(t, relay.Process.Signal(syscall.SIGTERM))
	writers.Wait()
	cli := connect(t, c.Endpoints()...)
	for _, key := range unanswered {
		resp, err := cli.Get(ctx, key)
		if must(t, err); resp.Count > 0 {
			t.Errorf("%s was written, and its connection cut", key)
		}
	}
}

package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/local/localtest"
)

// A TLS client that offers both versions of HTTP is given this one.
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

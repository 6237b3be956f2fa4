package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// B1530. A proxy may drop the trailers of HTTP/1.1, and mixes gRPC, JSON and probes on one connection.
func TestAClientThatOffersBothVersionsGetsHTTP2ForEverything(t *testing.T) {
	s := startSecured(t, 1, "--relay-cert-cn", "relay")
	for _, endpoint := range []string{s.Endpoints()[0], s.startRelay("relay")} {
		transport := &http.Transport{TLSClientConfig: s.as("root"), ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		var handshakes atomic.Int32
		ctx := httptrace.WithClientTrace(patient(t), &httptrace.ClientTrace{TLSHandshakeDone: func(tls.ConnectionState, error) { handshakes.Add(1) }})
		call := func(method, path, kind string, body io.Reader) *http.Response {
			request, _ := http.NewRequestWithContext(ctx, method, "https://"+strings.TrimPrefix(endpoint, "https://")+path, body)
			request.Header.Set("Content-Type", kind)
			response, err := transport.RoundTrip(request)
			if err != nil || response.ProtoMajor != 2 || response.StatusCode != http.StatusOK {
				t.Errorf("%s: %+v, %v", path, response, err)
				return &http.Response{Body: http.NoBody}
			}
			return response
		}
		more, requests := io.Pipe()
		defer context.AfterFunc(ctx, func() { requests.Close() })()
		create := fmt.Sprintf(`{"create_request":{"key":%q}}`, base64.StdEncoding.EncodeToString([]byte("k")))
		watch := call(http.MethodPost, "/v3/watch", "application/json", io.MultiReader(strings.NewReader(create), more))
		defer watch.Body.Close()
		responses := json.NewDecoder(watch.Body)
		var response struct{ Result struct{ Events []any } }
		must(t, responses.Decode(&response))

		const writers = 8
		var puts sync.WaitGroup
		for range writers {
			puts.Go(func() {
				for key, want := range map[string]string{"k": "0", "": "3"} {
					put, _ := proto.Marshal(&pb.PutRequest{Key: []byte(key), Value: make([]byte, 300<<10)})
					framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(put))), put...)
					answer := call(http.MethodPost, pb.KV_Put_FullMethodName, "application/grpc", bytes.NewReader(framed))
					_, _ = io.Copy(io.Discard, answer.Body)
					if answer.Body.Close(); answer.Trailer.Get("Grpc-Status") != want {
						t.Errorf("the put of %q ended with %v", key, answer.Trailer)
					}
				}
			})
		}
		puts.Wait()
		for events := 0; events < writers; events += len(response.Result.Events) {
			must(t, responses.Decode(&response))
		}
		requests.Close()
		watch.Body.Close()
		for _, path := range []string{"/health", "/metrics", "/version"} {
			call(http.MethodGet, path, "", nil).Body.Close()
		}
		if n := handshakes.Load(); n != 1 {
			t.Errorf("the calls took %d connections", n)
		}
	}
}

package gateway

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"time"

	"github.com/coder/websocket"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

func TestJSONCannotAmplifyMemory(t *testing.T) {
	f := start(t, Config{Enabled: true})
	body := `{"compare":[` + strings.Repeat("{},", 1_000_000) + "{}]}"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.expect(http.StatusBadRequest, "JSON values", "/v3/kv/txn", body)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > uint64(len(body)) {
		t.Errorf("%d bytes of JSON took %d of memory", len(body), used)
	}
}

func TestAStrangersJSONIsNotDecodedBeyondTheAllowance(t *testing.T) {
	f := start(t, Config{Enabled: true}, withMemory(16<<20, 16<<20))
	body := `{"key":"aw==","value":"` + strings.Repeat("dmFs", 50_000) + `"}`
	f.expect(http.StatusUnauthorized, "invalid auth token", "/v3/kv/put", body, "Authorization: expired")
	if f.last.Load() != nil {
		t.Error("it was decoded and submitted")
	}
	f.expect(http.StatusOK, "header", "/v3/auth/authenticate", `{"name":"bob"}`, "Authorization: expired")
	for range 20 { // more than the limit, unless each is given back
		f.expect(http.StatusOK, "header", "/v3/kv/put", body)
	}
}

func TestAGaugeCountsEachMessageAloneAndIgnoresStrings(t *testing.T) {
	for text, want := range map[string]int{
		`{"a":[{},{}]}`: 5, `{"a":"{[,\"{[,"}`: 1, `{"a":"\\","b":{}}`: 3, `{"a":1,"b":2} {} {}`: 2, `[[[[`: 4,
	} {
		g, most := new(gauge), 0
		for i := range len(text) {
			_, values := g.scan([]byte{text[i]})
			most = max(most, values)
		}
		if _, whole := new(gauge).scan([]byte(text)); most != want || whole != want {
			t.Errorf("%s has %d values, or %d byte by byte; want %d", text, whole, most, want)
		}
	}
}

func TestOnlyAConnectionsFirstRequestsAreFreeForStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, mux := new(fixture), http.NewServeMux()
		f.status.Store(&service.Status{Leader: 1, Serving: true})
		f.answer.Store(new(service.Answer))
		server := etcdapi.NewServer(f, slog.New(slog.DiscardHandler))
		defer server.Close()
		AddAPI(mux, server, Config{Enabled: true})
		took := func(requests int) time.Duration {
			conn, _ := net.Pipe()
			ctx, began := ConnContext(t.Context(), conn), time.Now()
			for range requests {
				// This path reaches no handler, and must be paid for all the same.
				mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "POST", "/v3/none", nil))
			}
			return time.Since(began)
		}
		if d := took(5000); d < time.Second {
			t.Errorf("a flood took %v", d)
		}
		if d := took(2); d != 0 {
			t.Errorf("a login on a new connection waited for %v", d)
		}
	})
}

// A slowReader is a client that takes its response only once it is told to.
type slowReader struct {
	*httptest.ResponseRecorder
	begun, proceed chan struct{}
}

func (w slowReader) Write(p []byte) (int, error) {
	w.begun <- struct{}{}
	<-w.proceed
	return w.ResponseRecorder.Write(p[:min(len(p), 100)])
}

// A refusedReader is a slowReader that reports at once if it is refused.
type refusedReader struct {
	slowReader
	refusals chan<- int
}

func (w refusedReader) WriteHeader(code int) {
	if code != http.StatusOK {
		w.refusals <- code
	}
}

func TestABurstOfRequestsWaitsForRoom(t *testing.T) {
	const limit, calls = 16 << 20, 100
	for _, option := range []string{"", `"prev_kv":true,`} {
		f := start(t, Config{Enabled: true}, withMemory(limit, limit))
		body := `{"key":"aw==",` + option + `"value":"` + strings.Repeat("A", 64<<10) + `"}`
		begun, proceed := make(chan struct{}, calls), make(chan struct{})
		refusals := make(chan int, calls)
		var clients sync.WaitGroup
		for range calls {
			clients.Go(func() {
				w := refusedReader{slowReader{httptest.NewRecorder(), begun, proceed}, refusals}
				r := httptest.NewRequestWithContext(ConnContext(t.Context(), certifiedConn{fromLoopback{}}), "POST", "/v3/kv/put", strings.NewReader(body))
				f.http.Config.Handler.ServeHTTP(w, r)
			})
		}
		var refusal error
		select {
		case code := <-refusals:
			refusal = fmt.Errorf("with %q, got %d", option, code)
		case <-time.After(30 * time.Second):
		}
		close(proceed)
		clients.Wait()
		knownbug.Expect(t, "B1321", "got 429", refusal)
	}
}

func TestLargeResponsesWaitForRoomBeforeTheyAreEncoded(t *testing.T) {
	const limit, calls, length = 16 << 20, 24, 1 << 20
	large := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, length)}}}
	answer, _ := proto.Marshal(&pb.TxnResponse{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: large}}}})
	for _, body := range []string{`{"success":[{"request_range":{}}]}`, `{"success":[{"request_put":{}},{"request_range":{}}]}`} {
		f := start(t, Config{Enabled: true}, withMemory(limit, limit))
		f.answer.Store(&service.Answer{Body: answer})
		ctx := ConnContext(t.Context(), certifiedConn{fromLoopback{}})
		begun, proceed := make(chan struct{}, calls), make(chan struct{})
		var clients sync.WaitGroup
		for range calls {
			clients.Go(func() {
				w := slowReader{httptest.NewRecorder(), begun, proceed}
				r := httptest.NewRequestWithContext(context.WithValue(ctx, strangersRequestsKey{}, nil), "POST", "/v3/kv/txn", strings.NewReader(body))
				if f.http.Config.Handler.ServeHTTP(w, r); w.Code != http.StatusOK {
					text, _ := io.ReadAll(w.Body)
					t.Errorf("%s: %d %s", body, w.Code, text)
				}
			})
		}
		<-begun
		time.Sleep(300 * time.Millisecond)
		if encoded := 1 + len(begun); encoded*4*length > limit {
			t.Errorf("%s: %d responses have been encoded", body, encoded)
		}
		close(proceed)
		clients.Wait()
	}
}

type fromLoopback struct{ net.Conn }

func (fromLoopback) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func TestHeadersAreChargedToo(t *testing.T) {
	f := start(t, Config{Enabled: true}, withMemory(128<<10, 16<<20))
	f.expect(http.StatusOK, "header", "/v3/auth/authenticate", "{}", "Authorization: expired")
	f.expect(http.StatusUnauthorized, "invalid auth token", "/v3/auth/authenticate", "{}", "Authorization: expired", "A: "+strings.Repeat("a", 15<<10))
}

// B2334.
func TestAStrangersIdleStreamsAreChargedToItsShare(t *testing.T) {
	const tries = 100
	f := start(t, Config{Enabled: true}, withMemory(8<<20, 16<<20))
	opened := func(credential string) (count int) {
		for range tries {
			options := &websocket.DialOptions{HTTPHeader: http.Header{}}
			if credential != "" {
				options.HTTPHeader.Set("Authorization", credential)
			}
			socket, response, err := websocket.Dial(t.Context(), f.http.URL+"/v3/lease/keepalive", options)
			if err != nil {
				response.Body.Close()
				continue
			}
			t.Cleanup(func() { _ = socket.CloseNow() })
			count++
		}
		return count
	}
	if strangers, users := opened("expired"), opened(""); strangers == 0 || strangers > tries/2 || users != tries {
		t.Errorf("of %d idle WebSockets each, a stranger has %d and a user %d", tries, strangers, users)
	}
}

// A stalledReader is a client that takes nothing, until its deadline is set.
type stalledReader struct {
	*httptest.ResponseRecorder
	begun, expired chan struct{}
}

func (w stalledReader) Write([]byte) (int, error) {
	close(w.begun)
	<-w.expired
	return 0, os.ErrDeadlineExceeded
}

func (w stalledReader) SetWriteDeadline(time.Time) error {
	close(w.expired)
	return nil
}

func TestAStalledReaderGivesWay(t *testing.T) {
	f := start(t, Config{Enabled: true}, withMemory(16<<20, 16<<20))
	answer, _ := proto.Marshal(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 2<<20)}}})
	f.answer.Store(&service.Answer{Body: answer})
	get := func(w http.ResponseWriter) {
		ctx, cancel := context.WithTimeout(ConnContext(t.Context(), certifiedConn{fromLoopback{}}), 30*time.Second)
		defer cancel()
		f.http.Config.Handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, "POST", "/v3/kv/range", strings.NewReader("{}")))
	}
	stalled, other := stalledReader{httptest.NewRecorder(), make(chan struct{}), make(chan struct{})}, httptest.NewRecorder()
	go get(stalled)
	<-stalled.begun
	if get(other); other.Code != http.StatusOK {
		t.Errorf("a client that reads got %d %s", other.Code, other.Body)
		close(stalled.expired)
	}
}

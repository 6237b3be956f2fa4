package main

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

type socket struct {
	t *testing.T
	*websocket.Conn
}

func openSocket(t *testing.T, url string, options *websocket.DialOptions) socket {
	t.Helper()
	conn, _, err := websocket.Dial(patient(t), url, options) //nolint:bodyclose // The connection is the body.
	must(t, err)
	conn.SetReadLimit(-1)
	t.Cleanup(func() { _ = conn.CloseNow() })
	return socket{t, conn}
}

func (s socket) send(text string) socket {
	s.t.Helper()
	must(s.t, s.Write(patient(s.t), websocket.MessageText, []byte(text)))
	return s
}

// expect looks for some text in the next message, or in the reason why there is none.
func (s socket) expect(want string) socket {
	s.t.Helper()
	if _, got, err := s.Read(patient(s.t)); !strings.Contains(fmt.Sprint(string(got), err), want) {
		s.t.Fatalf("got %.200q and %v, want %.50q", got, err, want)
	}
	return s
}

const watchOfK = `{"create_request": {"key": "aw=="}}`

// B1535.
func TestJSONCallsWorkOverAWebSocket(t *testing.T) {
	at := "http://" + localtest.Start(t, 1).Endpoints()[0]
	watch := openSocket(t, at+"/v3/watch", &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {at}}})
	watch.send(watchOfK).expect(`"created":true`)
	value := base64.StdEncoding.EncodeToString(make([]byte, 1<<20))
	openSocket(t, at+"/v3/kv/put", nil).send(`{"key": "aw==", "value": "` + value + `"}`).expect(`"revision"`).expect("StatusNormalClosure")
	watch.expect(value)
	for range 200 { // more lines than a request's headers may have
		watch.send("{\"progress_request\":\n{}}").expect(`"watch_id":"-1"`)
	}
	watch.send("nonsense").expect("invalid character")

	openSocket(t, at+"/v3/lease/grant", nil).send(`{"ID": 7, "TTL": 60}`).expect(`"TTL":"60"`)
	openSocket(t, at+"/v3beta/lease/keepalive", nil).send(`{"ID": 7}`).expect(`"TTL":"60"`).send(`{"ID": 7}`).expect(`"TTL":"60"`)

	flood := openSocket(t, at+"/v3/watch", nil)
	go func() {
		_ = flood.Write(t.Context(), websocket.MessageText, []byte(`{"create_request": {"key": "`+strings.Repeat(value, 4)))
	}()
	flood.expect("request is too large")

	//nolint:bodyclose // Dial closes it.
	_, response, err := websocket.Dial(patient(t), at+"/v3/watch", &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {"http://page.example"}}})
	if err == nil || response.StatusCode != http.StatusForbidden {
		t.Errorf("a web page got %v", err)
	}
}

func TestAWebSocketNeedsTheSameCredentialAsOtherCalls(t *testing.T) {
	s := startSecured(t, 1)
	token, at := s.addUser("ann"), "https://"+strings.TrimPrefix(s.Endpoints()[0], "https://")+"/v3/watch"
	watch := fmt.Sprintf(`{"create_request": {"key": %q}}`, base64.StdEncoding.EncodeToString([]byte("ann/k")))
	guest := &http.Client{Transport: &http.Transport{TLSClientConfig: s.guest}}
	openSocket(t, at, &websocket.DialOptions{HTTPClient: guest}).send(watch).expect("etcdserver: ")
	for _, options := range []*websocket.DialOptions{
		{HTTPClient: guest, HTTPHeader: http.Header{"Authorization": {token}}},
		{HTTPClient: guest, Subprotocols: []string{"Bearer", token}},
	} {
		openSocket(t, at, options).send(watch).expect(`"created":true}`).send(watchOfK).expect("permission denied")
	}
}

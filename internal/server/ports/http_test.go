package ports

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestARequestOfEndlessHeadersIsNotParsed(t *testing.T) {
	server := NewHTTPServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, _ := net.Dial("tcp", listener.Addr().String())
	defer client.Close()
	conn, _ := listener.Accept()
	ServeHTTP(server, conn)
	answers, body := bufio.NewReader(client), strings.Repeat("a body's lines do not count\n", 500)
	for _, c := range []struct{ headers, want int }{{90, http.StatusOK}, {90, http.StatusOK}, {1000, http.StatusBadRequest}} {
		fmt.Fprintf(client, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n%s\r\n%s", len(body), strings.Repeat("a:\n", c.headers), body)
		resp, err := http.ReadResponse(answers, nil)
		if err != nil && c.want != http.StatusOK {
			return // Closing with input unread may reset the connection.
		} else if err != nil {
			t.Fatal(err)
		}
		if resp.Body.Close(); resp.StatusCode != c.want {
			t.Errorf("%d headers got %s", c.headers, resp.Status)
		}
	}
}

func TestNamesOnOneLineAreNotKeptEither(t *testing.T) {
	var names []string
	for i := range 1000 {
		names = append(names, fmt.Sprint(i))
	}
	const chunked = "Host: h\r\nTransfer-Encoding: chunked\r\n"
	for request, want := range map[string]int{
		"POST /?a&b HTTP/1.1\r\n" + chunked + "Trailer: a,b\r\n\r\n1\r\nx\r\n0\r\na: 1\r\nc: 2\r\n\r\n": http.StatusOK,
		// The bodies of these never end.
		"POST / HTTP/1.1\r\n" + chunked + "Trailer: " + strings.Join(names, ",") + "\r\n\r\n": http.StatusRequestHeaderFieldsTooLarge,
		"GET /?" + strings.Join(names, "&") + " HTTP/1.1\r\n" + chunked + "\r\n":              http.StatusRequestHeaderFieldsTooLarge,
	} {
		server := NewHTTPServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); string(body) != "x" || len(r.Trailer) > 0 {
				w.WriteHeader(http.StatusTeapot)
			}
		}))
		client, conn := net.Pipe()
		ServeHTTP(server, closeWriter{conn})
		go func() { _, _ = io.WriteString(client, request) }()
		_ = client.SetDeadline(time.Now().Add(service.HTTPStall / 2))
		answers := bufio.NewReader(client)
		resp, err := http.ReadResponse(answers, nil)
		if err == nil && want != http.StatusOK {
			_, err = io.ReadAll(answers) // The server hangs up.
		}
		if err != nil || resp.Body.Close() != nil || resp.StatusCode != want {
			t.Errorf("%.60q got %v, %v", request, resp, err)
		}
		server.Close()
	}
}

type closeWriter struct{ net.Conn }

func (c closeWriter) CloseWrite() error { return c.Close() }

func TestAnIdleConnectionTakesItsNextRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewHTTPServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		defer server.Close()
		client, conn := net.Pipe()
		ServeHTTP(server, closeWriter{conn})
		answers := bufio.NewReader(client)
		for _, idle := range []time.Duration{0, time.Minute, time.Hour} {
			time.Sleep(idle)
			_, _ = io.WriteString(client, "POST / HTTP/1.1\r\nHost: a\r\n\r\n")
			resp, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatalf("after %v: %v", idle, err)
			}
			resp.Body.Close()
		}
	})
}

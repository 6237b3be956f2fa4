package ports

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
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

package survey

import (
	"io"
	"net"
	"strings"
	"testing"
)

// A port with TLS closes a connection that begins with anything else.
func TestAHangUpSuggestsTLS(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	go func() {
		if conn, err := port.Accept(); err == nil {
			defer conn.Close()
			_ = conn.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, conn) // Closing with unread input would send a reset.
		}
	}()
	if _, err := (Access{}).inspect(t.Context(), port.Addr().String()); err == nil || !strings.Contains(err.Error(), "--cacert") {
		t.Errorf("got %v", err)
	}
}

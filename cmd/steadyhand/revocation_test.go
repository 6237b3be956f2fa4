package main

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/api"
)

func TestARevokedCertificateLosesItsOpenConnections(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1)
	leaked := issue(t, s.ca, "root")
	const emptySettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	conns := map[string]net.Conn{}
	for protocol, greeting := range map[string]string{
		"native": api.Preface, "gRPC": http2.ClientPreface + emptySettings, "JSON": "GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n",
	} {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(s.Endpoints()[0], "https://"), s.ca.Trusting(leaked))
		must(t, err)
		defer conn.Close()
		must(t, conn.SetDeadline(time.Now().Add(15*time.Second)))
		s.do(io.WriteString(conn, greeting))
		s.do(conn.Read(make([]byte, 1)))
		conns[protocol] = conn
	}
	s.do(s.ca.Revoke(leaked))
	for protocol, conn := range conns {
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the %s connection stays open", protocol)
		}
	}
	eventually(t, func() error { return logged(s.Log(0), "connections=3") })
	s.do(s.root.Put(patient(t), "key", ""))
}

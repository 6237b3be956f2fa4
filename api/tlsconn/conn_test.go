package tlsconn_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect makes a pair while another client, which never speaks, is also waiting for the only turn.
func connect(t *testing.T) (client, server *tlsconn.Conn) {
	ca, err := pki.New(t.TempDir())
	must(t, err)
	cert, err := ca.Issue("server", "server")
	must(t, err)
	serving, dialling, turns := &tls.Config{Certificates: []tls.Certificate{cert.Pair}, SessionTicketsDisabled: true}, ca.Trusting(), new(sync.Mutex)
	dialling.ServerName = "server"

	mute, waiting := net.Pipe()
	go func() { _, _ = tlsconn.Server(t.Context(), waiting, serving, turns) }()
	_, err = mute.Write([]byte{22})
	must(t, err)

	a, b := net.Pipe()
	t.Cleanup(func() { a.Close() })
	accepted := make(chan error)
	go func() {
		var err error
		server, err = tlsconn.Server(t.Context(), b, serving, turns)
		accepted <- err
	}()
	client, err = tlsconn.Client(t.Context(), a, dialling)
	must(t, err)
	must(t, <-accepted)
	return client, server
}

func TestRecordsMayArriveInAnyPieces(t *testing.T) {
	client, server := connect(t)
	sent := make([]byte, 40_000)
	_, _ = rand.Read(sent)
	for _, piece := range []int{1, 7, 5000, 1 << 20} {
		var got []byte
		for part := range slices.Chunk(client.Seal(nil, sent), piece) {
			var err error
			got, err = server.Open(got, part)
			must(t, err)
		}
		if !bytes.Equal(got, sent) || !server.Drained() {
			t.Fatalf("in pieces of %d, got %d bytes", piece, len(got))
		}
	}
}

func TestReadAndOpenTakeTurns(t *testing.T) {
	client, server := connect(t)
	sealed := client.Seal(nil, []byte("abcd"))
	got, err := server.Open(nil, sealed[:3])
	must(t, err)
	go func() { _, _ = client.Socket().Write(sealed[3:]) }()
	got = append(got, 0)
	_, err = io.ReadFull(server, got)
	must(t, err)
	if server.Drained() {
		t.Error("drained with bytes unread")
	}
	if got, err = server.Open(got, nil); err != nil || string(got) != "abcd" {
		t.Errorf("got %q, %v", got, err)
	}

	damaged := client.Seal(nil, []byte("abcd"))
	damaged[len(damaged)-1]++
	if got, err := server.Open(nil, damaged); err == nil || len(got) > 0 || server.Drained() {
		t.Errorf("a damaged record gave %q, %v", got, err)
	}
}

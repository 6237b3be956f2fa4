package secure

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
)

func TestAnUnusableFileHoldsBackNoOther(t *testing.T) {
	for _, broken := range []string{"key", "missing key", "authorities", "lists"} {
		first, second, third := newAuthority(t), newAuthority(t), newAuthority(t)
		ca, err := pki.New(t.TempDir())
		must(t, err)
		own, err := ca.Issue("own")
		must(t, err)
		s := Settings{CertFile: own.CertFile, KeyFile: own.KeyFile, TrustedCAFile: filepath.Join(t.TempDir(), "cas"), CRLFile: filepath.Join(t.TempDir(), "lists")}
		write := func(file string, parts ...[]byte) { must(t, os.WriteFile(file, slices.Concat(parts...), 0o600)) }
		write(s.TrustedCAFile, first.own, second.own, third.own)
		write(s.CRLFile, first.forgiving)
		k, err := Load(s, slog.New(slog.DiscardHandler))
		must(t, err)

		write(s.TrustedCAFile, first.own, third.own)
		write(s.CRLFile, first.revoking)
		if broken == "missing key" {
			must(t, os.Remove(s.KeyFile))
		} else {
			write(map[string]string{"key": s.KeyFile, "authorities": s.TrustedCAFile, "lists": s.CRLFile}[broken])
		}
		if _, err := k.reload(); err == nil {
			t.Errorf("%s: no error is reported", broken)
		}
		if broken != "lists" && first.admittedBy(k) {
			t.Errorf("%s: a revoked certificate is let in", broken)
		}
		if broken != "authorities" && second.admittedBy(k) {
			t.Errorf("%s: a removed authority's certificate is let in", broken)
		}
		if !third.admittedBy(k) || len(k.current.Load().server.Certificates) != 1 {
			t.Errorf("%s: the last good value is lost", broken)
		}
	}
}

// openTo returns k's end of a connection to the holder of a certificate, which echoes.
func openTo(t *testing.T, k *Keys, ca *pki.Authority, cert pki.Certificate, dials bool) (conn net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	t.Cleanup(func() { near.Close() })
	far, err := l.Accept()
	must(t, err)
	t.Cleanup(func() { far.Close() })
	config := ca.Trusting(cert)
	config.ServerName, config.Certificates = "127.0.0.1", []tls.Certificate{cert.Pair}
	echo := func(other net.Conn) { _, _ = io.Copy(other, other) }
	if dials {
		go echo(tls.Server(far, config))
		conn, err = k.Dial(t.Context(), near, l.Addr().String())
	} else {
		go echo(tls.Client(far, config))
		conn, err = k.Accept(t.Context(), near)
	}
	must(t, err)
	must(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	return conn
}

func TestOpenConnectionsAreCheckedAgain(t *testing.T) {
	kept, err := pki.New(t.TempDir())
	must(t, err)
	removed, err := pki.New(t.TempDir())
	must(t, err)
	certs := map[string]pki.Certificate{}
	for name, ca := range map[string]*pki.Authority{"good": kept, "revoked": kept, "orphaned": removed} {
		certs[name], err = ca.Issue(name, "127.0.0.1")
		must(t, err)
	}
	one, err := os.ReadFile(kept.File)
	must(t, err)
	two, err := os.ReadFile(removed.File)
	must(t, err)
	must(t, os.WriteFile(kept.File, slices.Concat(one, two), 0o600))
	list, err := kept.Revoke()
	must(t, err)
	k, err := Load(Settings{CertFile: certs["good"].CertFile, KeyFile: certs["good"].KeyFile, TrustedCAFile: kept.File, CRLFile: list}, slog.New(slog.DiscardHandler))
	must(t, err)
	conns := map[string][]net.Conn{}
	for name, cert := range certs {
		conns[name] = []net.Conn{openTo(t, k, kept, cert, true), openTo(t, k, kept, cert, false)}
	}
	_, err = kept.Revoke(certs["revoked"])
	must(t, err)
	must(t, os.WriteFile(kept.File, one, 0o600))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go k.Watch(ctx)
	for i, conn := range slices.Concat(conns["revoked"], conns["orphaned"]) {
		if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d stays open: %v", i, err)
		}
	}
	for _, conn := range conns["good"] {
		_, err := conn.Write([]byte{1})
		must(t, err)
		_, err = conn.Read(make([]byte, 1))
		must(t, err)
	}
}

func TestARevocationEndsTheConnectionOfAnExpiredCertificate(t *testing.T) {
	ca, err := pki.New(t.TempDir())
	must(t, err)
	cert, err := ca.Issue("user", "127.0.0.1")
	must(t, err)
	list, err := ca.Revoke()
	must(t, err)
	k, err := Load(Settings{CertFile: cert.CertFile, KeyFile: cert.KeyFile, TrustedCAFile: ca.File, CRLFile: list}, slog.New(slog.DiscardHandler))
	must(t, err)
	conn := openTo(t, k, ca, cert, false).(*tlsconn.Conn)
	conn.State().VerifiedChains[0][0].NotAfter = time.Now().Add(-time.Hour)
	isOpen := func() bool {
		k.dropDistrusted()
		_, writeErr := conn.Write([]byte{1})
		_, readErr := conn.Read(make([]byte, 1))
		return writeErr == nil && readErr == nil
	}
	if !isOpen() {
		t.Fatal("the expiry alone ended the connection, which etcd keeps")
	}
	_, err = ca.Revoke(cert)
	must(t, err)
	_, err = k.reload()
	if must(t, err); isOpen() {
		t.Error("the connection outlasts the revocation")
	}
}

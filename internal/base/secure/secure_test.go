package secure

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// An authority has issued one certificate. Its files are in PEM.
type authority struct {
	issued                   *x509.Certificate
	own, revoking, forgiving []byte
}

func newAuthority(t *testing.T) (a authority) {
	ca, err := pki.New(t.TempDir())
	must(t, err)
	issued, err := ca.Issue("user")
	must(t, err)
	list := func(revoked ...pki.Certificate) []byte {
		file, err := ca.Revoke(revoked...)
		must(t, err)
		der, err := os.ReadFile(file)
		must(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der})
	}
	a.issued, a.revoking, a.forgiving = issued.Pair.Leaf, list(issued), list()
	a.own, err = os.ReadFile(ca.File)
	must(t, err)
	return a
}

func (a authority) admittedBy(k *Keys) bool {
	server := k.current.Load().server
	chains, err := a.issued.Verify(x509.VerifyOptions{Roots: server.ClientCAs})
	return err == nil && server.VerifyConnection(tls.ConnectionState{VerifiedChains: chains}) == nil
}

func TestAFileThatIsCutShortChangesNobodysAccess(t *testing.T) {
	first, second := newAuthority(t), newAuthority(t)
	s := Settings{TrustedCAFile: filepath.Join(t.TempDir(), "cas"), CRLFile: filepath.Join(t.TempDir(), "lists")}
	cas, lists := slices.Concat(first.own, second.own), slices.Concat(first.revoking, []byte("a description\n"), second.revoking)
	must(t, os.WriteFile(s.TrustedCAFile, cas, 0o600))
	must(t, os.WriteFile(s.CRLFile, lists, 0o600))
	k, err := Load(s, slog.New(slog.DiscardHandler))
	must(t, err)
	replace := func(file string, content []byte) error {
		must(t, os.WriteFile(file, content, 0o600))
		_, err := k.reload()
		return err
	}
	for n := len(lists); n >= 0; n-- {
		if _ = replace(s.CRLFile, lists[:n]); first.admittedBy(k) || second.admittedBy(k) {
			t.Fatalf("with %d of %d bytes of the lists, a revoked certificate is let in", n, len(lists))
		}
	}
	for _, n := range []int{len(lists) - 40, len(lists) - len(second.revoking) + 3} {
		must(t, os.WriteFile(s.CRLFile, lists[:n], 0o600))
		if _, err := Load(s, k.log); err == nil {
			t.Errorf("%d of %d bytes of the lists are good enough to start with", n, len(lists))
		}
	}
	must(t, replace(s.CRLFile, second.forgiving))
	if first.admittedBy(k) || !second.admittedBy(k) {
		t.Error("a new list did not replace just its own authority's")
	}
	if replace(s.TrustedCAFile, cas[:len(cas)-40]) == nil || !second.admittedBy(k) {
		t.Error("part of the authorities replaced the whole")
	}
}

func TestOnlyAKnownHostsSignatureCounts(t *testing.T) {
	ca, err := pki.New(t.TempDir())
	must(t, err)
	foreign, err := pki.New(t.TempDir())
	must(t, err)
	issue := func(by *pki.Authority, name string, hosts ...string) pki.Certificate {
		cert, err := by.Issue(name, hosts...)
		must(t, err)
		return cert
	}
	member, revoked := issue(ca, "member", "10.0.0.1"), issue(ca, "revoked", "10.0.0.1")
	list, err := ca.Revoke(revoked)
	must(t, err)
	load := func(cert pki.Certificate) *Keys {
		k, err := Load(Settings{CertFile: cert.CertFile, KeyFile: cert.KeyFile, TrustedCAFile: ca.File, CRLFile: list}, slog.New(slog.DiscardHandler))
		must(t, err)
		return k
	}
	verify := func(signer pki.Certificate, shown string) error {
		chain, signature, err := load(signer).Sign([]byte("a roster"))
		must(t, err)
		return load(member).Verify([]byte(shown), chain, signature, []string{"10.0.0.1:2380"})
	}
	must(t, verify(member, "a roster"))
	for name, err := range map[string]error{
		"an altered statement":  verify(member, "another"),
		"a client":              verify(issue(ca, "client"), "a roster"),
		"another host":          verify(issue(ca, "other", "10.0.0.2"), "a roster"),
		"another authority":     verify(issue(foreign, "member", "10.0.0.1"), "a roster"),
		"a revoked certificate": verify(revoked, "a roster"),
		"no certificate":        load(member).Verify(nil, nil, nil, []string{"10.0.0.1:2380"}),
	} {
		if err == nil {
			t.Errorf("%s was believed", name)
		}
	}
}

func TestAllowedNamesBindWhoeverIsCalled(t *testing.T) {
	ca, err := pki.New(t.TempDir())
	must(t, err)
	member, err := ca.Issue("member", "10.0.0.1", "member.example")
	must(t, err)
	stranger, err := ca.Issue("stranger", "10.0.0.1")
	must(t, err)
	for _, s := range []Settings{{AllowedCNs: []string{"member"}}, {AllowedHostnames: []string{"member.example"}}} {
		s.CertFile, s.KeyFile, s.TrustedCAFile = member.CertFile, member.KeyFile, ca.File
		k, err := Load(s, slog.New(slog.DiscardHandler))
		must(t, err)
		if err := dialHolderOf(t, k, member); err != nil {
			t.Errorf("a member cannot be called: %v", err)
		}
		if dialHolderOf(t, k, stranger) == nil {
			t.Error("a stranger at a member's address is let in")
		}
		s.CertFile, s.KeyFile, s.ClientCertFile, s.ClientKeyFile = stranger.CertFile, stranger.KeyFile, member.CertFile, member.KeyFile
		if _, err := Load(s, k.log); err == nil {
			t.Error("a replica starts that its peers could not call")
		}
	}
}

func TestARenewalThatPeersCouldNotCallIsNotLoaded(t *testing.T) {
	ca, err := pki.New(t.TempDir())
	must(t, err)
	serving, err := ca.Issue("serving", "10.0.0.1")
	must(t, err)
	calling, err := ca.Issue("calling", "10.0.0.1")
	must(t, err)
	renewed, err := ca.Issue("renamed", "10.0.0.1")
	must(t, err)
	k, err := Load(Settings{
		CertFile: serving.CertFile, KeyFile: serving.KeyFile, ClientCertFile: calling.CertFile, ClientKeyFile: calling.KeyFile,
		TrustedCAFile: ca.File, AllowedCNs: []string{"serving", "calling"},
	}, slog.New(slog.DiscardHandler))
	must(t, err)
	must(t, os.Rename(renewed.CertFile, serving.CertFile))
	must(t, os.Rename(renewed.KeyFile, serving.KeyFile))
	if changed, err := k.reload(); changed || err == nil {
		t.Errorf("changed: %t, with %v", changed, err)
	}
}

func dialHolderOf(t *testing.T, k *Keys, cert pki.Certificate) error {
	l, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{cert.Pair}})
	must(t, err)
	defer l.Close()
	go func() {
		if conn, err := l.Accept(); err == nil {
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	socket, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	defer socket.Close()
	_, err = k.Dial(t.Context(), socket, "10.0.0.1:2380")
	return err
}

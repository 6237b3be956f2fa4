package secure

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// newNamesake makes an authority with the same name and key identifier as every other. Its user has the given serial number.
func newNamesake(t *testing.T, serial int64) (a authority) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	from, to := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	ca := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "authority"}, NotBefore: from, NotAfter: to, SubjectKeyId: []byte{1},
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
	der, err := x509.CreateCertificate(rand.Reader, ca, ca, public, private)
	must(t, err)
	a.own = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	user := &x509.Certificate{SerialNumber: big.NewInt(serial), Subject: pkix.Name{CommonName: "user"}, NotBefore: from, NotAfter: to}
	der, err = x509.CreateCertificate(rand.Reader, user, ca, public, private)
	must(t, err)
	a.issued, err = x509.ParseCertificate(der)
	must(t, err)
	list := func(revoked ...x509.RevocationListEntry) []byte {
		der, err := x509.CreateRevocationList(rand.Reader,
			&x509.RevocationList{Number: big.NewInt(1), ThisUpdate: from, NextUpdate: to, RevokedCertificateEntries: revoked}, ca, private)
		must(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der})
	}
	a.revoking, a.forgiving = list(x509.RevocationListEntry{SerialNumber: user.SerialNumber, RevocationTime: from}), list()
	return a
}

func TestANamesakesListDoesNotReplaceAnAuthoritys(t *testing.T) {
	old, renewed, stranger := newNamesake(t, 2), newNamesake(t, 3), newNamesake(t, 2)
	s := Settings{TrustedCAFile: filepath.Join(t.TempDir(), "cas"), CRLFile: filepath.Join(t.TempDir(), "lists")}
	must(t, os.WriteFile(s.TrustedCAFile, slices.Concat(old.own, renewed.own), 0o600))
	must(t, os.WriteFile(s.CRLFile, slices.Concat(renewed.forgiving, old.revoking), 0o600))
	k, err := Load(s, slog.New(slog.DiscardHandler))
	must(t, err)
	for _, step := range []struct {
		name         string
		file         []byte
		old, renewed bool // who is let in
	}{
		{"the file is cut between the lists", renewed.forgiving, false, true},
		{"a stranger's list", stranger.forgiving, false, true},
		{"the namesake revokes", renewed.revoking, false, false},
		{"the authority's own next list", old.forgiving, true, false},
		{"the namesake's own next list", renewed.forgiving, true, true},
	} {
		must(t, os.WriteFile(s.CRLFile, step.file, 0o600))
		_, err := k.reload()
		must(t, err)
		if a, b := old.admittedBy(k), renewed.admittedBy(k); a != step.old || b != step.renewed {
			t.Errorf("%s: let in: %t and %t, want %t and %t", step.name, a, b, step.old, step.renewed)
		}
	}
}

func TestAListThatLeavesTheFileStillRevokesWhatAnEarlierKeyIssued(t *testing.T) {
	old, renewed, stranger := newNamesake(t, 2), newNamesake(t, 2), newAuthority(t)
	s := Settings{TrustedCAFile: filepath.Join(t.TempDir(), "cas"), CRLFile: filepath.Join(t.TempDir(), "lists")}
	must(t, os.WriteFile(s.TrustedCAFile, slices.Concat(old.own, renewed.own), 0o600))
	must(t, os.WriteFile(s.CRLFile, renewed.revoking, 0o600))
	k, err := Load(s, slog.New(slog.DiscardHandler))
	must(t, err)
	for i, step := range []struct {
		file     []byte
		admitted bool
	}{{renewed.revoking, false}, {stranger.forgiving, false}, {old.forgiving, false}, {renewed.forgiving, true}} {
		must(t, os.WriteFile(s.CRLFile, step.file, 0o600))
		_, err := k.reload()
		must(t, err)
		if got := old.admittedBy(k); got != step.admitted {
			t.Errorf("step %d: let in: %t", i, got)
		}
	}
}

func TestAListThatNamesNoKeyDoesNotReplaceANamesakes(t *testing.T) {
	anonymous := func(file []byte) revocations {
		r, err := parseRevocations(file)
		must(t, err)
		r["CN=authority"][0].AuthorityKeyId = nil // as in a list of version 1
		return r
	}
	one, other := newNamesake(t, 2), newNamesake(t, 3)
	lists := anonymous(one.revoking)
	for range 3 {
		next := anonymous(other.revoking)
		next.inherit(lists, nil)
		lists = next
	}
	if lists.check(tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{one.issued}}}) == nil {
		t.Error("a revoked certificate is let in again")
	}
	if n := len(lists["CN=authority"]); n != 2 {
		t.Errorf("%d lists are kept for two authorities", n)
	}
}

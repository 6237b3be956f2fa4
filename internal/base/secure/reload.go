package secure

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
)

// The files make three parts: this process's own certificates, the authorities, and the revocation lists.
// Each part keeps its last good value while its files are unusable, and never holds back another.

const reloadEvery = 500 * time.Millisecond

// contents are some files, by name.
type contents map[string][]byte

// A part is a value, with the files that it was made from.
type part[T any] struct {
	files contents
	value T
}

// refresh makes the value again if the files have changed. Empty names are left out.
func (p *part[T]) refresh(parse func(contents) (T, error), names ...string) (changed bool, err error) {
	files := contents{}
	for _, name := range names {
		if name == "" {
			continue
		}
		if files[name], err = os.ReadFile(name); err != nil {
			return false, err
		}
	}
	if maps.EqualFunc(p.files, files, bytes.Equal) {
		return false, nil
	}
	value, err := parse(files)
	if err != nil {
		return false, err
	}
	*p = part[T]{files, value}
	return true, nil
}

// loaded never changes once it is current.
type loaded struct {
	own            part[ownCertificates]
	trusted        part[authorities]
	revoked        part[revocations]
	adopted        map[string]adoptedLists // by their source
	binding        revocations             // those, and its own
	lists          []byte                  // the same, in PEM
	digest         uint64
	server, client *tls.Config
	http2First     *tls.Config // server, but for its order of protocols
}

type ownCertificates struct{ serving, dialling []tls.Certificate }

type authorities struct {
	pool  *x509.CertPool
	certs []*x509.Certificate
}

// has reports whether a certificate is that of one of the authorities, which may have been renewed since with the same key.
func (a authorities) has(cert *x509.Certificate) bool {
	return slices.ContainsFunc(a.certs, func(ca *x509.Certificate) bool {
		return bytes.Equal(ca.RawSubject, cert.RawSubject) && bytes.Equal(ca.RawSubjectPublicKeyInfo, cert.RawSubjectPublicKeyInfo)
	})
}

// stillTrusts checks a finished handshake against the present authorities and lists. It verifies no signature again.
func (l *loaded) stillTrusts(state tls.ConnectionState) error {
	if !slices.ContainsFunc(slices.Concat(state.VerifiedChains...), l.trusted.value.has) {
		return fmt.Errorf("the authority of the certificate %q is no longer trusted", state.PeerCertificates[0].Subject.CommonName)
	}
	return l.binding.check(state)
}

// Watch reloads the files until ctx ends, and ends the connections that they no longer allow.
func (k *Keys) Watch(ctx context.Context) {
	ticker := time.NewTicker(reloadEvery)
	defer ticker.Stop()
	var reported string
	var checkDue bool
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		changed, err := k.reload()
		if changed {
			k.log.Info("reloaded the TLS files", "certificate", k.settings.CertFile)
		}
		if err != nil && err.Error() != reported {
			k.log.Error("keeping the old TLS files, because the new ones are unusable", "error", err)
		}
		reported = fmt.Sprint(err)
		// The check comes one reading late, so that a bundle which was caught half written costs no connection.
		if checkDue {
			k.dropDistrusted()
		}
		checkDue = changed
	}
}

// reload may both change some parts, and fail for others.
func (k *Keys) reload() (changed bool, err error) {
	k.changing.Lock()
	defer k.changing.Unlock()
	s, next := &k.settings, *k.current.Load()
	newOwn, ownErr := next.own.refresh(s.parseOwn, s.CertFile, s.KeyFile, s.ClientCertFile, s.ClientKeyFile)
	newTrusted, trustedErr := next.trusted.refresh(s.parseAuthorities, s.TrustedCAFile)
	newRevoked, revokedErr := next.revoked.refresh(func(files contents) (revocations, error) {
		revoked, err := parseRevocations(files[s.CRLFile])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.CRLFile, err)
		}
		revoked.inherit(next.revoked.value, next.trusted.value.certs)
		return revoked, nil
	}, s.CRLFile)
	changed = newOwn || newTrusted || newRevoked
	if changed {
		k.publish(&next)
	}
	return changed, errors.Join(ownErr, trustedErr, revokedErr)
}

// publish makes the parts current.
func (k *Keys) publish(l *loaded) {
	server, client := k.base.Clone(), k.base.Clone()
	server.Certificates, client.Certificates = l.own.value.serving, l.own.value.dialling
	if pool := l.trusted.value.pool; pool != nil {
		server.ClientCAs, server.ClientAuth, client.RootCAs = pool, tls.RequireAndVerifyClientCert, pool
	}
	server.NextProtos = []string{"http/1.1", "h2"}
	server.VerifyConnection = func(state tls.ConnectionState) error {
		return cmp.Or(l.binding.check(state), k.settings.checkAllowed(state))
	}
	client.VerifyConnection = server.VerifyConnection // A connection carries messages both ways, whoever made it.
	l.server, l.client, l.http2First = server, client, server.Clone()
	l.http2First.NextProtos = []string{"h2", "http/1.1"}
	l.joinLists()
	k.current.Store(l)
}

func (s *Settings) parseOwn(files contents) (own ownCertificates, err error) {
	if own.serving, err = parsePair(files, s.CertFile, s.KeyFile); err != nil {
		return own, err
	}
	if own.dialling, err = parsePair(files, cmp.Or(s.ClientCertFile, s.CertFile), cmp.Or(s.ClientKeyFile, s.KeyFile)); err != nil {
		return own, err
	}
	return own, s.checkOwnNames(own)
}

func parsePair(files contents, cert, key string) ([]tls.Certificate, error) {
	if cert == "" || key == "" {
		return nil, fmt.Errorf("%s: a certificate and its key must be given together", cmp.Or(cert, key))
	}
	if _, _, err := decodePEM(files[cert]); err != nil {
		return nil, fmt.Errorf("%s: %w", cert, err)
	}
	pair, err := tls.X509KeyPair(files[cert], files[key])
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", cert, key, err)
	}
	return []tls.Certificate{pair}, nil
}

func (s *Settings) parseAuthorities(files contents) (authorities, error) {
	blocks, _, err := decodePEM(files[s.TrustedCAFile])
	if err != nil {
		return authorities{}, fmt.Errorf("%s: %w", s.TrustedCAFile, err)
	}
	trusted := authorities{pool: x509.NewCertPool()}
	for _, der := range blocks {
		if ca, err := x509.ParseCertificate(der); err == nil {
			trusted.pool.AddCert(ca)
			trusted.certs = append(trusted.certs, ca)
		}
	}
	if len(trusted.certs) == 0 {
		return authorities{}, fmt.Errorf("%s holds no certificate", s.TrustedCAFile)
	}
	return trusted, nil
}

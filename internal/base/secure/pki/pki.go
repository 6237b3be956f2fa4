// Package pki is a throwaway certificate authority, for the lab and for tests.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"
)

// An Authority writes its own certificate, and those that it issues, to a folder.
type Authority struct {
	// File is its own certificate's.
	File string
	own  Certificate
	dir  string
}

// A Certificate is good for both servers and clients.
type Certificate struct {
	CertFile, KeyFile string
	Pair              tls.Certificate
}

// New makes an authority, and its folder.
func New(dir string) (*Authority, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	a := &Authority{dir: dir}
	own, err := a.sign("ca", &x509.Certificate{
		Subject: pkix.Name{CommonName: "authority " + rand.Text()},
		IsCA:    true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	})
	a.own, a.File = own, own.CertFile
	return a, err
}

// Issue makes a certificate with a common name, for some host names or addresses.
func (a *Authority) Issue(name string, hosts ...string) (Certificate, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return a.sign(name, template)
}

func (a *Authority) sign(name string, template *x509.Certificate) (Certificate, error) {
	c := Certificate{CertFile: filepath.Join(a.dir, name+".crt"), KeyFile: filepath.Join(a.dir, name+".key")}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return c, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().AddDate(0, 1, 0)
	parent, signer := a.own.Pair.Leaf, a.own.Pair.PrivateKey
	if parent == nil {
		parent, signer = template, key
	}
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certPEM, keyPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	c.Pair, err = tls.X509KeyPair(certPEM, keyPEM)
	return c, errors.Join(certErr, keyErr, err, os.WriteFile(c.CertFile, certPEM, 0o600), os.WriteFile(c.KeyFile, keyPEM, 0o600))
}

// Revoke writes a list of just these certificates, and returns its file.
func (a *Authority) Revoke(certificates ...Certificate) (string, error) {
	list := &x509.RevocationList{Number: a.own.Pair.Leaf.SerialNumber, ThisUpdate: time.Now(), NextUpdate: a.own.Pair.Leaf.NotAfter}
	for _, c := range certificates {
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries,
			x509.RevocationListEntry{SerialNumber: c.Pair.Leaf.SerialNumber, RevocationTime: time.Now()})
	}
	der, err := x509.CreateRevocationList(rand.Reader, list, a.own.Pair.Leaf, a.own.Pair.PrivateKey.(*ecdsa.PrivateKey))
	file := filepath.Join(a.dir, "revoked.crl")
	return file, errors.Join(err, os.WriteFile(file, der, 0o600))
}

// Trusting returns a client's configuration, which trusts this authority and shows a certificate,
// if given one, whoever issued it.
func (a *Authority) Trusting(shown ...Certificate) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(a.own.Pair.Leaf)
	if len(shown) > 0 {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &shown[0].Pair, nil }
	}
	return config
}

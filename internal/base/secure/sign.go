package secure

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
)

// signedPrefix keeps these signatures apart from any other that the same key makes.
const signedPrefix = "steadyhand peer statement\x00"

var signatureAlgorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.RSA: x509.SHA256WithRSA, x509.ECDSA: x509.ECDSAWithSHA256, x509.Ed25519: x509.PureEd25519,
}

// Sign signs a statement with the key that Dial uses, and returns that key's chain of certificates.
func (k *Keys) Sign(statement []byte) (chain [][]byte, signature []byte, err error) {
	pair, hash := k.current.Load().client.Certificates[0], crypto.SHA256
	if pair.Leaf.PublicKeyAlgorithm == x509.Ed25519 {
		hash = 0
	}
	signature, err = crypto.SignMessage(pair.PrivateKey.(crypto.Signer), rand.Reader, append([]byte(signedPrefix), statement...), hash)
	return pair.Certificate, signature, err
}

// Verify returns an error unless a statement was signed by someone whose call would now be accepted, and admitted for those addresses.
func (k *Keys) Verify(statement []byte, chain [][]byte, signature []byte, addresses []string) error {
	certs, err := x509.ParseCertificates(slices.Concat(chain...))
	if err != nil || len(certs) == 0 || !namesOneOf(certs[0], addresses) {
		return errors.New("the signer's certificate names no member's host")
	}
	if err := certs[0].CheckSignature(signatureAlgorithms[certs[0].PublicKeyAlgorithm], append([]byte(signedPrefix), statement...), signature); err != nil {
		return err
	}
	server := k.current.Load().server
	options := x509.VerifyOptions{Roots: server.ClientCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, cert := range certs[1:] {
		options.Intermediates.AddCert(cert)
	}
	chains, err := certs[0].Verify(options)
	if err != nil {
		return err
	}
	return server.VerifyConnection(tls.ConnectionState{VerifiedChains: chains})
}

func namesOneOf(cert *x509.Certificate, addresses []string) bool {
	return slices.ContainsFunc(addresses, func(address string) bool {
		host, _, _ := net.SplitHostPort(address)
		return cert.VerifyHostname(host) == nil
	})
}

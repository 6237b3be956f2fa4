package secure

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// revocations holds the lists under each issuer's name. Authorities can share one, as when a CA gets a new key.
type revocations map[string][]revocationList

type revocationList struct {
	*x509.RevocationList
	serials map[string]bool
}

func (l revocationList) signedBy(ca *x509.Certificate) bool {
	return ca.CheckSignature(l.SignatureAlgorithm, l.RawTBSRevocationList, l.Signature) == nil
}

// givesWayTo reports whether a later list is of the same signer. It tells namesakes apart by their signatures or, if neither
// is among cas, by the keys that they name. One that names none may be anyone's, so it gives way only if nothing is lost.
func (l revocationList) givesWayTo(other revocationList, cas []*x509.Certificate) bool {
	for _, ca := range cas {
		if ca.Subject.String() != l.Issuer.String() {
			continue
		}
		if one, two := l.signedBy(ca), other.signedBy(ca); one || two {
			return one && two
		}
	}
	if len(l.AuthorityKeyId) == 0 {
		return len(other.AuthorityKeyId) == 0 && other.covers(l)
	}
	return bytes.Equal(l.AuthorityKeyId, other.AuthorityKeyId)
}

// covers reports whether a list revokes all that another does.
func (l revocationList) covers(other revocationList) bool {
	for serial := range other.serials {
		if !l.serials[serial] {
			return false
		}
	}
	return true
}

// inherit keeps the lists of authorities that have none in a new file, since one that is cut between two lists looks whole.
func (r revocations) inherit(old revocations, cas []*x509.Certificate) {
	for issuer, lists := range old {
		inFile := r[issuer]
		for _, list := range lists {
			if !slices.ContainsFunc(inFile, func(next revocationList) bool { return list.givesWayTo(next, cas) }) {
				r[issuer] = append(r[issuer], list)
			}
		}
	}
}

// parseRevocations reads one list in DER, or any number in PEM.
func parseRevocations(data []byte) (revocations, error) {
	lists, rest, err := decodePEM(data)
	switch {
	case err != nil:
		return nil, err
	case lists == nil:
		lists = [][]byte{data}
	case len(bytes.TrimSpace(rest)) > 0: // It may be the description that comes before another list.
		return nil, errors.New("there is text after the last list, so the file may be cut short")
	}
	revoked := revocations{}
	for _, der := range lists {
		list, err := x509.ParseRevocationList(der)
		if err != nil {
			return nil, err
		}
		issuer, serials := list.Issuer.String(), map[string]bool{}
		for _, entry := range list.RevokedCertificateEntries {
			serials[entry.SerialNumber.String()] = true
		}
		revoked[issuer] = append(revoked[issuer], revocationList{RevocationList: list, serials: serials})
	}
	return revoked, nil
}

func (r revocations) check(state tls.ConnectionState) error {
	if len(r) == 0 {
		return nil
	}
	for _, cert := range slices.Concat(state.VerifiedChains...) {
		// A list binds by name, since a CA may sign with one key the list for what it issued with another.
		for _, list := range r[cert.Issuer.String()] {
			if list.serials[cert.SerialNumber.String()] {
				return fmt.Errorf("the certificate %q has been revoked", cert.Subject.CommonName)
			}
		}
	}
	return nil
}

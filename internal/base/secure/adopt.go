package secure

import (
	"encoding/pem"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Replicas never see the certificates of a relay's clients. So they pass their revocation lists on, and the
// relay refuses whatever any of them does.

type adoptedLists struct {
	digest  uint64
	revoked revocations
}

// ChecksCertificates is false for nil.
func (k *Keys) ChecksCertificates() bool { return k != nil && k.settings.TrustedCAFile != "" }

// Lists returns the revocation lists of the file, and those that have been adopted, in PEM. If there are none, as for nil, the digest is 0.
func (k *Keys) Lists() (lists []byte, digest uint64) {
	if k == nil {
		return nil, 0
	}
	l := k.current.Load()
	return l.lists, l.digest
}

// Lacks reports whether a source's lists, of that digest, have yet to be adopted.
func (k *Keys) Lacks(source string, digest uint64) bool {
	return k.ChecksCertificates() && digest != 0 && k.current.Load().adopted[source].digest != digest
}

// Adopt replaces the lists from one source, and ends the connections that they no longer allow.
func (k *Keys) Adopt(source string, lists []byte) error {
	revoked, err := parseRevocations(lists)
	if err != nil {
		return err
	}
	k.changing.Lock()
	next := *k.current.Load()
	adopted := map[string]adoptedLists{}
	maps.Copy(adopted, next.adopted)
	adopted[source] = adoptedLists{xxhash.Sum64(lists), revoked}
	next.adopted = adopted
	k.publish(&next)
	k.changing.Unlock()
	k.dropDistrusted()
	return nil
}

// joinLists sets binding, lists and digest. A list that several sources have counts once.
func (l *loaded) joinLists() {
	distinct := map[string]revocationList{}
	add := func(r revocations) {
		for _, list := range slices.Concat(slices.Collect(maps.Values(r))...) {
			distinct[string(list.Raw)] = list
		}
	}
	add(l.revoked.value)
	for _, from := range l.adopted {
		add(from.revoked)
	}
	l.binding, l.lists, l.digest = revocations{}, nil, 0
	for _, der := range slices.Sorted(maps.Keys(distinct)) {
		list := distinct[der]
		issuer := list.Issuer.String()
		l.binding[issuer] = append(l.binding[issuer], list)
		l.lists = append(l.lists, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: list.Raw})...)
	}
	if len(distinct) > 0 {
		l.digest = xxhash.Sum64(l.lists)
	}
}

package relay

import (
	"fmt"

	"github.com/quarrystone/steadyhand/api"
)

// A relay holds its clients to the voters' revocation lists, and does not begin to use a link until it has that voter's.

// checkRevocations asks for the lists that a notice names, if they are new, and passes the notice on or holds it back.
func (r *Relay) checkRevocations(l *link, n *api.Notice) error {
	lacks := r.cfg.ClientTLS.Lacks(l.voter.address, n.Revocations)
	if lacks {
		l.enqueue(api.Kind_KIND_PING, &api.Request{WantRevocations: true})
	}
	if lacks && l.notice == nil || len(l.heldNotices) > 0 {
		l.heldNotices = append(l.heldNotices, n)
		return nil
	}
	return r.noticed(l, n)
}

// adoptRevocations runs on the link's reader, since it looks at every client's connection.
func (r *Relay) adoptRevocations(l *link, message []byte) error {
	var given api.Revocations
	err := given.UnmarshalVTUnsafe(message)
	if err == nil && r.cfg.ClientTLS.ChecksCertificates() {
		err = r.cfg.ClientTLS.Adopt(l.voter.address, given.Lists)
	}
	if err != nil {
		return fmt.Errorf("its revocation lists: %w", err)
	}
	return nil
}

// releaseNotices follows adoptRevocations, on the loop.
func (r *Relay) releaseNotices(l *link) (err error) {
	for ; len(l.heldNotices) > 0 && err == nil && !l.closed; l.heldNotices = l.heldNotices[1:] {
		err = r.noticed(l, l.heldNotices[0])
	}
	return err
}

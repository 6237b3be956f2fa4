package node

import (
	"net/http"
	"strings"

	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/observe/metrics"
)

// With authentication on, only users are told the members' names and URLs. This file applies that to the metrics and the console.

// isFromUser reports whether authentication is off, or a request has a user's password, token or certificate.
func (n *node) isFromUser(r *http.Request) bool {
	if !n.RecentAuth().Enabled() {
		return true
	}
	from, ok := peer.FromContext(r.Context())
	if !ok {
		return false
	}
	address := share.Address(from.Addr)
	if name, password, given := r.BasicAuth(); given {
		err := n.logins.CheckPassword(r.Context(), address, name, password)
		n.auditor.PageLogin(service.SenderAt(from.Addr, nil), name, err)
		return err == nil
	}
	token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	return n.Tenant(service.CallerAt(from.Addr).Credential(n, []byte(token)), address) != share.Unauthenticated
}

// forUsers serves a request by one handler if it is from a user, and otherwise by the other.
func (n *node) forUsers(user, stranger http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if n.isFromUser(r) {
			user.ServeHTTP(w, r)
		} else {
			stranger.ServeHTTP(w, r)
		}
	}
}

func askForPassword(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("X-Requested-With") == "" { // A browser would hold up the console's own requests to ask, and the page would never know why.
		w.Header().Set("WWW-Authenticate", `Basic realm="steadyhand", charset="UTF-8"`)
	}
	http.Error(w, "steadyhand: authentication is on, so this page needs a user's name and password, token or certificate", http.StatusUnauthorized)
}

// nameless is a source of metrics that labels the members by their IDs.
type nameless struct{ metrics.Source }

func (s nameless) Status() (*service.Status, <-chan struct{}) {
	status, changed := s.Source.Status()
	return status.Nameless(), changed
}

package api

import (
	"net"
	"net/netip"
	"slices"
	"strings"
)

// A Directory follows a cluster's members, for a client that was configured with some of them.
//
// It adds nothing until it has seen that the configured endpoints are two or more members, and more
// than the other voters, under the very addresses that they advertise. That shows both that the client means
// the whole cluster, and that advertised addresses work from where it is. So one that was pointed
// at a single replica, at relays, at a load balancer or through a NAT stays as it was told.
// The zero value is ready, and should be put back when the configuration changes.
type Directory struct {
	cluster uint64 // zero until it follows
	applied uint64 // of the list in force
	model   string // an advertised URL that the client was configured with
	// Found are the URLs of the voters and standbys that the configured endpoints do not reach.
	Found []string
}

// Hear takes a notice, and reports whether Found has changed. withTLS says whether endpoints without a scheme use TLS.
func (d *Directory) Hear(configured []string, withTLS bool, n *Notice) bool {
	// A replica that is catching up or cut off may hold a list from long ago.
	if len(n.Members) == 0 || !n.Serving || n.Leader == 0 || d.cluster != 0 && (n.ClusterId != d.cluster || n.Applied < d.applied) {
		return false
	}
	var found, models []string
	var strangers, standbys []*Member
	for _, m := range n.Members {
		i := slices.IndexFunc(m.ClientUrls, func(url string) bool {
			return slices.ContainsFunc(configured, func(endpoint string) bool { return standsFor(url, endpoint, withTLS) })
		})
		switch {
		case m.Learner && !m.Standby:
		case i >= 0:
			models = append(models, m.ClientUrls[i])
		case m.Standby: // Adding one must not stop a client from following the members.
			standbys = append(standbys, m)
		default:
			strangers = append(strangers, m)
		}
	}
	if d.cluster == 0 && (len(models) < 2 || len(models) <= len(strangers)) {
		return false
	}
	if len(models) > 0 {
		d.model = models[0]
	}
	d.cluster, d.applied = n.ClusterId, n.Applied
	for _, m := range slices.Concat(strangers, standbys) {
		if i := slices.IndexFunc(m.ClientUrls, func(url string) bool { return alike(url, d.model) }); i >= 0 {
			found = append(found, m.ClientUrls[i])
		}
	}
	changed := !slices.Equal(found, d.Found)
	d.Found = found
	return changed
}

// MoveTo prepares for another history. If that is of the same cluster, as after an accepted risk, the members that
// were found stay, since they may be the only ones left.
func (d *Directory) MoveTo(h History) {
	if d.applied = 0; h.Cluster != d.cluster {
		*d = Directory{}
	}
}

// Foreign reports whether a notice is from another cluster than the one followed, as it can be
// when a departed member's address is given to something else.
func (d *Directory) Foreign(n *Notice) bool {
	return d.cluster != 0 && n.ClusterId != 0 && n.ClusterId != d.cluster
}

// standsFor reports whether an advertised URL is a configured endpoint. One without TLS is not an endpoint with it.
func standsFor(url, endpoint string, withTLS bool) bool {
	secure := strings.HasPrefix(endpoint, "https://") || withTLS && !strings.HasPrefix(endpoint, "http://")
	return authority(url) == authority(endpoint) && (!secure || strings.HasPrefix(url, "https://"))
}

// authority is an endpoint's host and port.
func authority(endpoint string) string {
	if _, rest, ok := strings.Cut(endpoint, "://"); ok {
		endpoint = rest
	}
	return strings.TrimSuffix(endpoint, "/")
}

// alike reports whether a URL can be used by a client that can use the model: it has the same
// scheme, so TLS is never given up, and means another machine unless the model means this one.
func alike(url, model string) bool {
	scheme, _, _ := strings.Cut(model, "://")
	return strings.HasPrefix(url, scheme+"://") && IsLocal(url) == IsLocal(model)
}

// IsLocal reports whether a URL or an endpoint means the machine on which it is used.
func IsLocal(url string) bool {
	host, _, _ := net.SplitHostPort(authority(url))
	ip, err := netip.ParseAddr(host)
	return host == "" || host == "localhost" || err == nil && (ip.IsLoopback() || ip.IsUnspecified())
}

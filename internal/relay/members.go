package relay

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// withOwnURLs gives every member in a MemberList's response the sidecar's client URLs. A client that follows
// the members would otherwise leave its sidecar for the replicas, for which it may have no certificate or no route.
func (r *Relay) withOwnURLs(body []byte) []byte {
	var list pb.MemberListResponse
	if proto.Unmarshal(body, &list) != nil {
		return body
	}
	for _, m := range list.Members {
		if len(m.ClientURLs) > 0 { // or else it has not started
			m.ClientURLs = r.cfg.ClientURLs
		}
	}
	body, _ = proto.Marshal(&list) // It has just been decoded.
	return body
}

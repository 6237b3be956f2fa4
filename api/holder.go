package api

import (
	"net"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// holderField is a string that a LeaseGrantRequest may have beside etcd's fields: the client's name or address.
	holderField = 495
	// bareGrantBytes is the most that etcd's two fields take.
	bareGrantBytes = 22
)

// NameHolder adds a client's address to a grant, unless the client or its relay has named it there.
// Other commands are left alone, as are grants that are malformed or padded.
func (c *Command) NameHolder(client net.Addr) {
	if c.Op != Op_OP_LEASE_GRANT || len(c.Body) > bareGrantBytes || client == nil {
		return
	}
	if named, wellFormed := bytesField(c.Body, holderField); wellFormed && len(named) == 0 {
		c.Body = protowire.AppendTag(slices.Clip(c.Body), holderField, protowire.BytesType)
		c.Body = protowire.AppendString(c.Body, client.String())
	}
}

// HolderOf returns the client that an encoded grant names. It is that client's or its relay's word, and proves nothing.
func HolderOf(grant []byte) []byte {
	client, _ := bytesField(grant, holderField)
	return client
}

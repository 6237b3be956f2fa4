package node

// audited is a node as an audit.Replica.
type audited struct{ *node }

func (a audited) Resolve(credential []byte) []byte { return a.resolved(credential) }

package replica

// Leads reports whether Raft is in the leader's role, which Status hides from a replica that is cut off.
func (r *Replica) Leads() bool { return r.raft.Leads() }

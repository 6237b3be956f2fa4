package api

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// These comparisons are for the Lock and Election services.
const (
	// UnchangedSince holds if the key has been neither written nor deleted after the given ModRevision, and that has not
	// been compacted. etcd's own cannot tell a key that has come and gone from one that never was.
	UnchangedSince pb.Compare_CompareResult = 140
	// Contending always holds. It says that the transaction is a service's own write of the key, which is Withdrawable if
	// this write creates it. Its ModRevision, unless 0, is the write's ticket: a secret by which it can be undone.
	// A key that is created with an even ticket, behind others, may be evicted until such a transaction without one claims it.
	Contending pb.Compare_CompareResult = 141
	// Withdrawable holds if a Contending transaction created the key, and no other kind has named it in a put since,
	// in either branch. That is how a client's own mutex takes over a key that it finds.
	//
	// A transaction that ends its comparisons with this one, and then only deletes the key, is a withdrawal: a failed call
	// gives up its place. So is one that fails LacksTicket. Every other delete is a client's.
	// A ModRevision of AfterPutBack says that the call had only put back an evicted key, whose eviction then still counts.
	Withdrawable pb.Compare_CompareResult = 142
	// LacksTicket holds unless the key is Withdrawable, and its latest write had the given ModRevision as its ticket.
	// It is negative because every comparison holds in a cluster that is too old to know it.
	// A transaction that fails just this, and then only deletes the key, needs no credential.
	LacksTicket pb.Compare_CompareResult = 143
	// NotEvicted holds unless the key that was created at the given ModRevision was evicted, and is absent.
	// An eviction counts only until a delete covers the key, or its lease ends.
	// If the revision is given as a CreateRevision, a withdrawal counts as an eviction, from cluster version 4.
	NotEvicted pb.Compare_CompareResult = 144
	// NotPutBack is NotEvicted for a key that exists again.
	NotPutBack pb.Compare_CompareResult = 145
	// MayBeWithdrawn holds unless the store knows that no withdrawal has removed the key that was created at the given
	// ModRevision, or that a client's delete or the end of its lease has followed. Before cluster version 4 it always holds.
	MayBeWithdrawn pb.Compare_CompareResult = 146
)

// AfterPutBack is an operand of Withdrawable.
const AfterPutBack = 1

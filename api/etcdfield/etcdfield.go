// Package etcdfield numbers the fields of etcd's messages, for code that reads or writes them without decoding the whole.
package etcdfield

// Header is the field in which every response has its ResponseHeader.
const Header = 1

// These are the fields of a ResponseHeader.
const (
	HeaderCluster  = 1
	HeaderMember   = 2
	HeaderRevision = 3
	HeaderTerm     = 4
)

// These are the fields of a WatchResponse.
const (
	WatchID        = 2
	WatchCreated   = 3
	WatchCanceled  = 4
	WatchCompacted = 5
	WatchReason    = 6
	WatchFragment  = 7
	WatchEvents    = 11
)

// These are the fields by which a PutRequest and a DeleteRangeRequest ask for the previous values.
const (
	PutPrevKV    = 4
	DeletePrevKV = 3
)

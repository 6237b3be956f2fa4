package api

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// UnchangedSince is a comparison that the Lock and Election services use. It holds if the key has been neither written
// nor deleted after the given ModRevision, and that has not been compacted. etcd's own cannot tell a key that has come
// and gone from one that never was. Older replicas take it to hold.
const UnchangedSince pb.Compare_CompareResult = 140

package api

// RequestIDKey is the gRPC metadata key, and the HTTP header, under which a client of the plain
// etcd API names a write so that its retries are applied once. docs/etcd.md has the format.
const RequestIDKey = "steadyhand-request-id"

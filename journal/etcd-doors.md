# The gateway, locks, named requests and flags

Each is a second way to do something that a replica already does. The risk is a second set of rules: for
credentials, for sending clients away, for retries. The options below were reasoned about, not measured.

## One set of handlers

etcd's gateway dials its own gRPC port. The call then comes from the server, so the client's certificate is lost, and
all HTTP clients share one connection's share under overload. Calling the backend directly would have
repeated every handler's checks. Instead `etcdapi.Local` is a `grpc.ClientConnInterface` that runs the registered handler
in the process, with the caller's context. grpc-gateway's generated code and the Lock and Election services both sit on it.
A call added to gRPC is on the gateway with no further work, and gRPC's own path has nothing added.

Only four packages of etcd's server are linked, all generated: the stubs and gateway routes of Lock and Election.

## A lock's cleaning up can release it

A Lock call that is cancelled must delete its key, or its live lease would block the line. But its client has by then tried again,
perhaps on another replica, with the same lease and so the same key. If the old call's delete lands after the retry has been told
that it holds the lock, two hold it. etcd's source deletes unconditionally. A slow replica is just where such a delete would be late.

Deleting only while someone is still ahead would leave a key behind whenever the turn and the cancellation cross. So every
call writes the key, and withdraws only if its own write is still the latest. The price is one more revision for a repeated
call than etcd makes. `TestAnAbandonedLockCallCannotUndoItsRetry` holds the delete back to show it.

## Naming a request

A bare UUID would be the easiest name, but cannot be forgotten safely: a late retry would run again. So a name carries a log
index, as native commands do ([sessions.md](sessions.md)), at the cost of a Status call now and then. A session for every
request would push other clients' sessions out, hence the client and the number. The request's checksum is part of the
sequence number, so a name reused by mistake cannot return another call's result. The store needed no change.

## Flags

Ignoring every unknown flag would start any unit file, and also hide a typing error or drop a restriction on
certificates. So each of etcd's is listed, and either explained or refused. A flag that the program defines takes precedence over the
list, and the table in docs/etcd.md is generated from the result.

## What the tests found

- `etcdctl endpoint status` crashed on an empty cluster, dividing by a size of zero. The comparison with etcd had not caught it.
- We had assumed that etcd's Lock keeps the gRPC code of "lease not found". It reports `Unknown`. We keep the code, since
  clients must be able to recognise `Unavailable`.
- The gateway's 30 scripted exchanges agreed with etcd's on the first run.

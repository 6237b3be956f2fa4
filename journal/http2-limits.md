# The HTTP/2 server: conformance, and who pays for a call

**The server passes all 146 cases of h2spec 2.2.1, where it passed 104 and etcd 3.7.4 passes 113 to 115. Whatever a call holds is
charged to its caller's share. Answering every PING at once costs lightly loaded gRPC connections about a quarter more CPU.**
The runs are in [data/http2-limits.txt](data/http2-limits.txt).

## Headers

A header named `ſteadyhand-request-id`, with a long s, crashed every replica. The Lock service removed request identities by their exact
name, gRPC's look-up folds case, and the transaction was given another command's kept result, which the service indexed. Three things were
wrong, and each is mended alone: names are validated; a lock's steps are marked in their context, which no header can reach; and responses are checked.
A handler's panic now ends only its call.

Two of h2spec's cases were not about validation. We announced a header table of 0 bytes and did not enforce it, and enforcing it would fail the
cases that resize the table. The table is of no use only to clients that send a different timeout with each call, so only those are now asked to drop it.
And a damaged preface got an HTTP/1 error.

## The PING

grpc-go sends a PING after each response, and we used to answer it only after 48 KiB of data, perhaps never. RFC 9113 forbids that.

| 100,000 puts, CPU of client and server together | Withheld | Answered |
|---|--:|--:|
| 64 callers on one connection | 3.8 to 4.2 s | 3.7 to 3.9 s |
| 64 callers, a connection each | 6.4 to 7.1 s | 8.1 to 9.0 s |

The second column includes all the accounting below. The machine was busy. Holding the answer for a bounded time, so that it rides with the next
response, would be legal and was not tried: it cannot tell a probe from a keep-alive without knowing grpc-go's private payload.

## Shares

- **Memory.** A call is charged for itself, its unread and unsent bytes, and four times the request that its handler keeps. The first
  48 KiB of a connection's calls and the first 2 KiB of a call's bytes are free, so an ordinary call touches no shared lock.
  That memory is bounded only by the number of connections.
- **Time.** One read of 64 KiB can hold thousands of calls, so the poller counts work, not bytes. A connection that passes its turn goes on in one lane
  that all such connections share. Many connections that each stay within a turn still lengthen the poller's round.
- **Strangers** are slowed, not refused: a client whose token has expired is a stranger, and must hear that error in order to log in again.
  At first a stranger could go on sending to refused calls, and 512 MiB of that was still being read after a minute. Now its connection is closed.
- **JSON.** A million `{}` in 3 MB allocated 197 MB. The body is now measured as it is read, before anything is decoded.
- **Connections** are divided by address. Their servers own the sockets and close them directly, so the count learns of an end
  when the descriptor is reused, or by a sweep before anyone is refused.

# B1164: a slow replica sends away a client whose only credential is an expired JWT (open)

**Found by** staging what [B259](b259-blip-ends-fixed-token.md) had left.

**How it showed.** 240 of etcd's Go clients had a JWT in `Config.Token`, which expired. One replica of three then became 20 ms late each way. 82 lost their leases, and 4 of 10 watches ended. Without the fault no lease was lost.

**Cause.** Their streams had outlived the token. They were sent away, and no replica opens a stream for an expired JWT.

**Options,** weighed and not built. Other replicas could take the token, but then anyone who had stolen it could too. The slow replica could keep such clients.
But an idle client with a password shows it just the same, since its logins went elsewhere, and a crowd of those loses its leases if it stays at a starved replica ([B230](b230-starved-replica-fails-calls.md)).

**Narrowed.** A call with an expired token is no longer tried, if its connection has streams under that token. So such a client is sent away only if it was tried while the token was good, as in a crowd.
To end its streams and keep its connection was weighed too. By arithmetic about one lease in twenty would still expire, while a busy client's turns missed that replica.

**Test.** `etcdapi.TestRenewalsWithAnExpiredTokenOutlastASlowReplica` fails without that. `TestRenewalsWithATokenThatExpiredAfterItsClientsTrialOutlastASlowReplica` is expected to fail.

# B165: a replica with old users denied calls that the cluster would allow

**Found by** a review of logins over JSON, and then shown on real processes.

**How it showed.** One member of three was cut off, and then authentication was turned on, or a user added or given a role. That member answered the login with
"authentication is not enabled", and serializable reads, watches, Status, HashKV and UserAdd with "permission denied" or "invalid auth token". Clients take those as final.

**Cause.** Three places judged by the replica's own users. The login desk marked its refusal as one to retry, but etcd's API heeded that only for a wrong password
([B92](b92-outdated-logins.md)). A serializable read waited for a quorum only if its credential was unknown. A watch never did.

**Fix.** A denial is final only if a quorum has confirmed the users that it rests on. A serializable read that is denied is made again as a linearizable one. A watch's creation
that would be denied waits for such a read, with the stream's later requests behind it. Where no quorum confirms, the call or the stream ends with `Unavailable`. An expiry needs none ([B203](b203-expiry-without-quorum.md)).

One case remains: a serializable read with no credential at all is denied at once by a replica that is not cut off, though it may lag behind `auth disable`. Probes come that way, and must not wait.

**Cost.** Those denials take a round to the leader. Without a quorum, a caller who really lacks the right gets `Unavailable`, and a stream that asks for such a watch ends with its other watches.

**Test.** `replica.TestAReplicaThatLagsCatchesUpBeforeItDenies`, `replica.TestAReplicaThatIsCutOffDeniesNothingForGood` and `etcdapi.TestADenialWithoutAQuorumSendsTheClientElsewhere`, which fail without the fix.

# B12: the Go client ignored `steadyhand-request-id`

**Found by** an independent test of the Go client.

**How it showed.** A put sent twice under one name was applied twice with `client.New`, and once with `clientv3.New`.

**Cause.** The client gave every write an identity of its own, and did not look at that metadata.

**Fix.** The rule that turns a name into an identity moved to `api.Command.Name`, and the client uses it too. So the two kinds
of client may retry each other's writes. `WithIdentity` comes first if both are given.

**Cost.** None. As under `WithIdentity`, a named write that ends without a result is always an `UnknownOutcomeError`.

**Test.** `TestEtcdsPackagesWork/named_writes`.

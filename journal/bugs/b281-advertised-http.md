# B281: a client with TLS followed members to URLs without it

**Found by** reading `api.Directory`, and then shown on real processes.

**How it showed.** Three replicas listened on https, but advertised those addresses as `http://` by mistake. This module's client was given two of them as `https://`, and so was a relay.
Both dialled the third in the clear. Where that address took plain connections too, a tap there saw root's password and a value. Where it took only TLS, the tap saw neither, but nothing would have exposed an impostor.

**Cause.** Endpoints were matched with advertised URLs by host and port alone. The advertised URL, and not the endpoint, then set the scheme that other members must have.

**Fix.** An endpoint that uses TLS, by its scheme or because it has none and TLS is configured, matches only an `https://` URL. The tap now sees no connection.
`steadyhand member` already went by the endpoints given. `accept-risk` asks advertised URLs for their status, with no password.

An independent test of that fix found the same leak with `AutoSyncInterval`, which hands the client the advertised URLs as its endpoints. A client whose first endpoints all use TLS now uses it for every later one, as etcd's does.

**Cost.** While members advertise the wrong scheme, such a client keeps to its endpoints. `Directory.Hear` has one more argument.

**Test.** `api.TestTLSIsNotGivenUpForMembersThatAdvertiseNone` and `client.TestAClientThatBeganWithTLSKeepsIt` fail without the fixes.

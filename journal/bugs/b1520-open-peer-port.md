# B1520: with authentication on, whoever reached a plain peer port could read and change everything

**Found by** listing the defaults under which the manual's promises do not hold. It was documented, and a replica logged a warning.
Since cluster version 3 such a port also gives out digests of passwords, and from version 4 the secret of the tokens.

**Fix.** Users and an *open* peer port are refused together. A port is open if it has no TLS, is listened on or advertised beyond loopback, and `--trust-peer-network` is not given.
There is no port with TLS that does not verify its callers: `https` between peers needs a CA, and always asks for a certificate.

| When | What happens |
|---|---|
| `auth enable` | It is refused if any member's port is open. Each member reports its own in its vitals, since a listener on `0.0.0.0` does not show in its URL, nor a missing flag. |
| A member is added or updated | An open URL is refused. |
| A start | The replica exits once it has read its folder, before it takes a peer's connection. One that learns of the users only by catching up exits before it serves. |
| Already serving | It goes on, and `status` fails with the reason. This takes an older program, or a race, to let `auth enable` through. |

**Options.** A rule in the store would close that race, but whether a network is trusted is each process's setting, and no replica's own flag may change what the log means.
Stopping a serving replica was rejected, since one command could then stop them all. Checking at every step of a catch-up would refuse a member whose log turns authentication on and later off.
A shared secret in place of TLS would be a second, weaker protocol: it could not be delivered over the very link that it is to protect.

**Rolling.** `dd9a6d4a` refuses an unknown flag, but only remarks on an unknown `ETCD_` variable. So `ETCD_TRUST_PEER_NETWORK=true` can be set before the roll, and stay for the way back.
The chart sets the variable for the same reason, and only if asked, since a pod's port is open to the whole cluster by default.

**Tests.** `steadyhand.TestUsersAndAnOpenPeerPortAreRefusedTogether` and `steadyhand.TestAClusterWithATrustedPeerNetworkRollsFromTheLastReleaseAndBack`.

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

## An independent attempt to break it

A real replica that listened on every address was started on a folder with users, on a restored backup with users, and on an import of etcd 3.7.4's snapshot with users. Each exited with the reason, and the restored one served once the variable was set.
Additions and updates of members were left to the test above. No way was found by which the refusal stops a replica that is serving.

**B1712: the refusal outlasted `auth disable`.** A replica that was stopped right after that command exited with "authentication is on", at every start.
A log says that an entry is committed only with the next one, so a start had not applied it. That hit the very operator who had followed the refusal by turning authentication off.
The check at a start now also asks what the end of the log would make of the users (`Store.AuthAfter`), and the check before serving catches an entry that is never committed.
Dropping the first check would have been simpler, but a replica without a quorum would then keep its port open for good.
`steadyhand.TestAnOpenPeerPortIsAllowedRightAfterAuthDisable` fails without the fix. A replica that was down during `auth disable` still needs the variable for one start.

# B272: a certificate with none of the allowed names became a peer

**Found by** an independent test of the operator's procedures.

**How it showed.** Three members had `--peer-cert-allowed-cn`. One stopped, and a replica with another certificate of the same CA, for the same host, took its address.
Its own calls were refused, yet it copied the state, wrote, voted and led. `--peer-cert-allowed-hostname` was alike.

**Cause.** The names were checked only of whoever called. Whoever was called was sent the log, and since [B81](b81-deaf-member.md) it is also heard on that connection.

**Fix.** Both ends make the same check, as in etcd. The CA, the revocation lists and the host were already checked both ways.
A callee's certificate need not be good for clients, since a member may have another for calling.

**Cost.** With `--peer-client-cert-file`, the allowed names must cover both certificates. So that a rolling upgrade does not find that out at its last step,
a replica refuses to start if they cover its own certificate for calling and not its other one. If its list names only other members, it can only log the failed handshakes.

**Test.** `secure.TestAllowedNamesBindWhoeverIsCalled` fails without the fix.

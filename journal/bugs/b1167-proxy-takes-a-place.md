# B1167: a proxy took a Go client's place in the lobby, and its calls timed out

**Found by** a check of [the new bounces](../fewer-guesses.md) behind proxies. It is a part of [B66](b66-slow-replica-refuses.md) that [B233](b233-proxy-in-lobby.md) had left.

**How it showed.** nginx shared a host with 210 of etcd's Go clients, and one replica of three was starved or late. In 10 s, 22 to 44 puts through nginx timed out. One such Go client was enough for 5.

**Cause.** nginx opens a connection for most calls. The lobby knew a guest only by its host, so those took the places of clients that had been sent away.

**Fix.** A troubled replica first reads the settings that have come with a connection's preface. One that mentions server push is not gRPC for Go, and takes no place. By reading, that covers most other languages' clients too. No put then failed.

**Cost.** One more read for each new connection at such a replica. Settings that come in a later packet are missed.

**Test.** `etcdapi.TestAProxyDoesNotTakeThePlaceOfAClientThatWasSentAway` fails without the fix.

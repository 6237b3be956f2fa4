# B1380: a test configured a server that was already serving

**Found by** continuous integration, in which `etcdapi.TestATunnelTakesNoMoreOfTheLimitOnCallsThanAPut` failed under the race detector.

**Cause.** The test called `AcceptTunnels` after its fixture had begun to accept connections. It dialled only afterwards, but the detector sees no order in bytes that the poller reads
from a socket. Among the package's other tests the race seldom showed. The product was not at fault: replicas and relays apply every setting before they accept a client.

**Fix.** The fixtures of `etcdapi` and `gateway` take settings, and apply them before they serve. Every test that set a limit afterwards now passes it in.

**Test.** The same one, under the detector, alone in a new process each time, with `GOMAXPROCS` from 1 to 16. It failed in 46 of 60 runs before, and in none of 300 after.

# B1300: behind nginx, a slow replica bounced every attempt of a call

**Found by** an independent test of proxies.

**How it showed.** etcd's Go client reached one replica through nginx's `grpc_pass`. While that replica was slow, calls used up their 100 attempts, and new leases were never renewed. etcd failed none.

**Cause.** A slow replica serves a call that comes back, and knew that by its connection. nginx opens a new one for each attempt.

**Fix.** A proxy's calls are known by its address. Healthy replicas also no longer try a proxy's connections, which they would never send away.

**Cost.** Two clients of one proxy that make the same request within 3 s count as one, so the second is served by the slow replica.

**Test.** `etcdapi.TestASlowReplicaServesAProxyThatConnectsAnewForEachAttempt` fails without the fix.

**An independent attempt to break it,** also amid an upgrade, lost none of 480 leases.

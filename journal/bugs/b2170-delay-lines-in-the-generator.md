# B2170: the lab's network stopped whenever its clients were busy

**Found by** the scenario `standbys`, which [failed at full size](../standbys.md#at-full-size). It is the lab's fault, and only on a kernel without netem.

**Cause.** A [delay line](../lab.md#delay-without-netem) was two goroutines in the process that also runs the clients. With `round_trip_ms`, every packet that a replica sends crosses one.
So a burst among 3,000 clients held up the log and the probes between the replicas. That made calls late, late calls make clients busier, and the run could stay that way, with elections, and with every command failing.
The lines also took about three of the generator's eleven cores.

**Fix.** Each line is a process of its own, on its replica's cores, where netem would run. The helper that delays syncs was already one, for the same reason.
That has [a cost](../standbys.md#the-causes) in the healthy latency.

**Test.** `network.TestADelayLineCarriesFramesInAProcessOfItsOwn`. It shows who carries the frames. The collapse itself needs a full-size run.

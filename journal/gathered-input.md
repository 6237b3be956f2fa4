# Reading clients once for each batch

**Problem.** At 60,000 writes a second from 1,000 connections, a replica of three switched threads 16,600 times a second, and Go's scheduler took a fifth of its processor time.
Each client's packet woke the poller, though its call could only wait for the next batch.

**Choice.** While calls come faster than batches go, the pollers rest on a kernel timer, and read every 0.8 ms. What they have read is forwarded at once.
In slots of 0.4 s that took turns in one cluster, that saved 3 to 13% of the replicas' processor time, and left the median as it was.

# The lab

The lab has to be believed when it says "clean", at 20,000 commands a second for half an hour, and
against any server. It was written from the promises alone, without reading the server's code.
All figures are single runs on a 32-core machine that was busy with other work.

## Checking 36 million operations

Porcupine alone cannot: its search is exponential in the number of overlapping operations, and a
stall of a few seconds overlaps hundreds on a hot key. Even on keys of at most 5,000 operations it
ran out of its time on ten keys, where the lab stops trying, in every random run.

So the main check takes the store's revisions as the claimed order and tests every answer against it.
Real time needs no sort: a table of the first answer at or after each revision is enough. Porcupine
stays as a second opinion on up to 200 keys (176 to 200 were decided in those runs). It is not
redundant: a unit test has a delete of a missing key that only porcupine catches.

The record goes to a file and is read three times. Keeping it in memory would cost several GB, and
checking in windows would lose the writes of unknown outcome that land long after they were sent
(both only reasoned about). A synthetic record of 50 million operations, 20 million of them writes,
over 2 million keys, took 2.2 GB on disk, and 221 s and 2.0 GB of memory to check.

Against an in-process store that takes 3 ms, 3,000 clients sent and recorded 60,000 writes of 1 KB a
second on 1.7 cores, with a p99 of 5.4 ms. That leaves out the client library's cost.

## Power loss

Killing a process loses nothing, because the kernel still has its writes. A FUSE file system that
forgets could also tear writes and drop directory entries, but it puts a user-space process in every
call, and would be our own idea of what a disk does (reasoned about, not built). Instead each replica
gets a real ext4 on a loop device, shut down with `EXT4_IOC_SHUTDOWN` and no flush. The same volume
gives a true ENOSPC. The price is that ext4's journal hides a missing directory sync.

That it bites: etcd with `--unsafe-no-fsync` did not come back at all after a power loss of all
five. With its disks synced by hand four seconds before the cut it did, with 4,156 violations.
Ordinary etcd lost nothing.

## Delay without netem

The development kernel has no netem and no nftables `queue`. nftables' `fwd` diverts a host's frames
to a tap device only while the fault lasts, so the healthy path has no user-space hop. 20 ms on etcd's
leader moved its p50 from 14 to 56 ms. The netem path, and cgroup v2 on a real kernel, have never been run.

## What "a healthy quorum" means

An abandoned lease must go within TTL + 2 s of time with a healthy quorum. Asking the fault schedule
would not work for remote clusters, and asking the server would trust it. The history itself is used:
100 ms count if some write sent in them was acknowledged within 50 ms. The first run caught etcd, which
gives every lease a fresh TTL at a change of leader: a 3 s lease was still there after 7.4 s, 6 of them healthy.

## Wrong guesses

- Goodput first counted commands by when they were due, and so showed the full rate for two
  seconds in which a starved etcd answered 47. It now counts answers by when they arrive.
- Renewals first shared each client's limit on commands in flight. In a stall they were not sent, and
  `leases_lost` could blame the server for that. They now have their own limit.
- The random schedule first used a partition of three or four replicas as a majority outage. One side
  of that is still a majority. It now cuts every link.
- A short `full` fault at a low rate did not show in Steadyhand's logs at all. It took 25 s of 4 KB
  writes at 3,000 commands a second to see ENOSPC there, so short random runs test it only lightly.

## The generator's collections

3,000 clients share one heap here, as real ones would not. We believed that a collection which is asked for runs on spare processors. The runtime's trace says otherwise: with thousands of goroutines, each is made
to do a lump of the work when it first allocates, and two thirds was done that way. So it stops every client for 40 ms. With the 130,000 goroutines of an overload it took 1 to 3 s, and that, not the
cluster, was why `surge` had missed: without a collection it offered its full load, was answered at its peak rate, and was back in 0.4 s. The generator now collects just before the load, counts bursts when it sizes its heap,
and takes a small heap for a run too long to fit, since sweeping 30 GB seemed to cost seconds.

Two more of its own stalls were found by their regularity. One came a minute after the generator started, whatever the scenario: the server's rule for collecting when idle applied to it too, and stopped
the clients for 0.3 to 1 s. We had put that down to the second replacement in `replace-member`, and to the aftermath of `quorum-loss`. The other was in a run's last 100 ms, as the first clients to finish
ended their 300,000 goroutines.

The first plots had shown today's server with a far worse tail than the baseline's, and the generator using two more cores against it. Run in turn, twice each, there was no such gap, and none in the next set of plots.
The earlier runs had not alternated, and had the stalls above. That accounts for the tail at most. The two cores were never explained.

# Hedging, pushed verdicts, or both

**Problem.** A verdict takes 30 ms or more, and a lossy link to one client draws none at all. Hedges
cover both, but cost copies, and can move a client for no reason. Are they worth it beside verdicts?

## Measured

The referee, 60,000 1 KB writes a second from 3,000 clients on 300,000 keys, for 33 s. One follower at
a time had 5% of a CPU for 4 s, then 10% loss for 4 s, then 1% loss for 7 s. The three builds ran in turn,
twice, on a shared virtual machine. "Verdicts alone" makes `router.hedge` return at once; "hedges alone"
leaves `routes.slow` empty.

| Client | Commands over 25 ms | p99.9, ms | Stalled, ms | Recovery from the three faults, ms | Received when healthy |
|---|--:|--:|--:|---|--:|
| verdicts alone | 3,301; 9,357 | 54; 182 | 500; 700 | 50, 400, 300; 50, 400, 500 | 60,143; 60,104 |
| hedges alone | 101; 2,304 | 19; 28 | 100; 200 | 250, 200, 550; 200, 250, 900 | 60,135; 60,143 |
| **both** | 410; 803 | 19; 22 | 100; 300 | 0, 50, 150; 50, 100, never | 60,141; 60,289 |

Hedges remove most of the late commands, and verdicts end the disturbance sooner: with hedges alone each
client must lose three races of its own. We keep both. The "never" is a 3.5 s window with a p99 of 21 ms
against a limit of 12.8. The replica had been convicted within 0.7 s, and we did not find the cause.

**False alarms.** With verdicts alone they are the detector's: none in 20 simulated minutes on any of three
hosts ([detector.md](detector.md)). A false hedge is a copy of a command that would have been answered anyway.
In the healthy 8 s above, the runs with hedges received between 10 fewer and 190 more commands a second than
those without, at most 0.3%, or 700,000 an hour for the fleet; the resolution is about 100 a second. On a host with
10% steal we also saw about 20 clients in 3,000 move without a verdict in one healthy second. Neither harms anyone.

## What failed: the client was its own overload

The first client hedged every late command, dialled a third replica after 60 ms, replaced a lost standby
within 300 ms, and raced a second dial after 40 ms. Each is right for one client. When the *leader* froze, all
3,000 did all of it at once. The replicas had a new leader in 45 ms and were idle enough, yet p99 was 400 to
600 ms for a second, and once 193,000 commands failed: the load generator's cores were saturated by 19,000
copies and thousands of dials, which made every command late, which caused more. We first blamed the replicas.

What stopped it, in `client/dispatch.go` and `client/routes.go`:

- One hedge at a time scouts for the rest, which follow only if it wins.
- A replica answers a hedge with a notice at once. If a healthy replica has spoken since the command was sent,
  it is the cluster that is late, and nothing is dialled. (Simply waiting 120 ms also worked, but doubled the
  wait of a client whose two replicas are both frozen, which a test forbids.)
- A timer that fires late shows that the client itself is short of CPU. It then neither hedges nor dials.
- Standbys are replaced over 2 s, and those dials are not raced.

The same fault then cost a p99 of 60 to 100 ms for that second.

That was not the end of it. At 1f0225d one `slow-leader -keys 300000` still failed 65,164 commands, with the replicas idle.
[client-backlog.md](client-backlog.md) has the diagnosis, and what it changed.

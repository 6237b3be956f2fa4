# Judging relays, and restarting them

**Problem.** A frozen relay cost its clients their leases while `status` said that all was well. A starved one kept its clients, and one that stopped sent them all away in the same instant.

**Who judges.** A frozen relay cannot speak, and nobody has a list of relays. So each adds a report to the ping that it already sent, and a replica judges it by its silence.
A frozen relay's connection may be closed for not reading, which would have made all look well again. So one that was silent at its close stays listed for five minutes.

**When to shed.** Only the relay can tell that its timers are late. But to act on that alone fails the readiness check of the only relay, or of all at once in an overload, and a balancer then has nowhere to go.
So the replicas' notices say whether half of the relays are well. The means are a replica's own: trials for etcd's Go client, and a verdict in the notice for ours. The thresholds were chosen, not tuned.
The test stops a relay for 90 ms in each 100.

**Two wrong turns in that test.** etcd's client dials only at its first call, so it was never counted. And it wrote the same value each time, so each next write looked like a bounced one come back, and the client was kept as having no other endpoint.
The second is a real limit, at replicas too.

**Stopping.** The port closes first, so a successor can take it. 2,000 clients a second is two thirds of what [one core of a relay takes in](../docs/capacity.md#relays).

## The rolling restart

`steadyhand lab relays` needs [tokens that last while in use](tokens-in-use.md). With `--workers 4000 --relays 3 --token-ttl 10s`, at low priority on 32 cores with a load average of 130 to 160:

| Run | Failed calls | Lost leases | Broken watches | Longest call |
|---|---|---|---|---|
| 1 | 6,555 of 22,653 | 3,072 | 38 | 20 s |
| 2 | 0 of 20,360 | 0 | 0 | 3.1 s |

The cause of the first is not proven. No relay found itself starved, but they logged TLS handshakes that timed out, which points to the workers' one process lacking CPU. It used two cores during the second run's restarts.
The scenario has reported the workers' own pauses since.

**The full size is a miss.** In two runs of two on a quiet 32-core machine, 40,000 users were added in 6 s, but the workers had not all joined when the run was stopped at 280 s. No relay was restarted.
At 130 s the machine was half idle. By then the replicas had averaged 7 cores, the relays 4 and the workers 6 to 7, and the workers' memory suggests that about two thirds had joined.
The cause is not known. Next: print the rate of joining, and profile a replica and a relay. Suspects are the 16 logins that a relay may have at each replica, the two receipts that each token renews every 10 s
with so short a `--token-ttl`, and renewals, which share a set only under one credential.

**An independent test** found [B620](bugs/b620-strangers-share-fills.md), which refused watches once about 7,000 workers had joined two relays. That is as many to a relay as 28,000 on eight, so it fits, but the full size has not been run since.
Nothing in the profiles stood out as growing faster than the workers. With the fix, `--workers 8000 --relays 2 --replicas 3` joined, and then **failed both runs**, with a load average of over 100:

| Run | Joined after | Failed calls | Lost leases | Broken watches | Longest pause of the workers |
|---|---|---|---|---|---|
| Beside other tests | 118 s | 4,994 of 72,843 | 2,469 | 0 | 2.4 s |
| Profiled | 29 s | 249 of 46,629 | 0 | 0 | 1.8 s |

In the second no stream was refused. Around the restarts the two processes of workers used 4.2 cores, a relay 0.6 and each replica 0.5. The first error was a connection closed after its goodbye:
a stopping relay waits only `closeGrace`, 1 s, for its last clients. A longer wait was not tried, and would keep a client with no other endpoint waiting for any frozen one.
That the workers' lack of CPU explains the rest is likely, but not proven.

## At full size

`steadyhand lab relays --dir /dev/shm`, with 40,000 workers, on 32 cores that were shared with other work. All joined within 50 s in each run, so B620 was probably what had kept them out.

| Code | Load average | Cores that the run got during the restarts | Failed calls | Lost leases | Broken watches | Longest call |
|---|---|---|---|---|---|---|
| 8f1d38b1, at low priority by mistake | 180 to 220 | about 10 | 268,546 of 497,087 | 40,000 | 18,528 | 32 s |
| With [B680](bugs/b680-stop-fails-calls.md)'s fix | 210 to 260 | about 11 | 159,194 of 474,990 | 18,597 | 0 | 7.5 s |
| With [B682](bugs/b682-repeated-renewals.md)'s and [B683](bugs/b683-logins-repeat-bcrypt.md)'s too | 130 to 165 | about 21 | 0 of 396,444 | 0 | 0 | 1.1 s |

In the second no call failed by a closed connection: they timed out. The workers' 256 threads had the same claim to those few cores as each replica's two loops, which fell seconds behind, and the leader changed about 20 times.
So the last row differs both in code and in cores, and says nothing of either alone.

With all three fixes:

| Machine | Failed calls | Lost leases | Broken watches | Longest call | Longest gap between renewals | Longest pause of the workers |
|---|---|---|---|---|---|---|
| A quiet 32-core machine | 0 of 380,509 | 0 | 0 | 0.9 s | 6.2 s | 0.3 s |
| The same, while its host took five cores away | 0 of 403,483 | 0 | 0 | 1.8 s | 7.0 s | 0.9 s |
| Held to 12 cores of the shared one, by `taskset` | 1,646 of 533,607 | 20 | 0 | 6.5 s | 15.8 s | 3.3 s |

So with half the cores that it needs, the run still fails, by timeouts. Replicas were then found slow by turns, which moves users' logins, and bcrypt took 12% of their time. Finding a token's user took 16%.

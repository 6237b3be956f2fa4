# Dividing limits among parties

**Every limit that clients have in common is divided by a dynamic threshold, first among parties and then among a party's connections. The loop
takes clients' work in turns, for half a millisecond a step, after its peers' messages.** Strangers wait for one small allowance of time.
[capacity.md](../docs/capacity.md#shares) has the rules. The options turned down were reasoned about, and not built.

## The problem

With authentication on and no credential, one connection could depose a leader, with large reads or with watch requests, because the loop took everything
in its inbox in one step and peers' messages waited in the same queue. A watch stream kept its whole frame alive. Idle connections could take every watch
stream. And wrong passwords sent to a relay filled its links, which a replica stops reading at 1,024 calls.

## How to divide

| Option | Against it |
|---|---|
| A fixed quota for each party | 3,000 honest clients often have one address or one user |
| The limit over the number of parties | the first has it all when the second comes, and a watch stream is never given back |
| **Hold less than a multiple of what is free** | a party that is alone cannot have the last sixth |

With a multiple of eight, each greedy party that keeps what it takes leaves a ninth for the next, so a handful would leave nothing. Hence a sixteenth is
kept for those who hold little. That makes the cost of emptying a limit about 64 parties, and not infinite.

A wrong guess: that no limit needed raising. One connection gets about two thirds of a limit, and `TestWritesLeaveRoomForAFleetsRenewals` lost 6,099 of 40,000
renewals. `RenewalBytes` went from 24 to 36 MiB. That and the new limit on frames that are arriving were paid for out of unsent answers.

On a busy machine, taking and releasing a share cost 111 and 161 ns in two runs, and a turn 152 ns (the benchmarks in `share`). A call pays for two of each.
Unsent answers count in units of 4 KiB, so most connections never touch that ledger.

## Strangers wait, and are not denied

Denying a bad credential at the socket would be cheapest, but that replica's view of the users may lag, and the store's refusals have rules of their own
([security.md](security.md)). So the view decides only when a request is looked at. Refusing what is over the allowance would keep an honest client with an expired
token from ever learning so during a flood; waiting serves connections in turn. A connection that has shown a credential which is still valid never waits.

A command's credential follows its body, so a large frame needs room before its sender is known. The Go client and the relay send the credential ahead of one.

Turns at bcrypt were not enough. With five replicas on one busy machine, `lab attack anon-relay-logins` still had 1,748 guesses checked in five seconds, and the other clients'
p99 was 67 ms ([the runs](data/shares-attacks.txt)). So a processor now rests after a wrong password. That gave 503 guesses and 26.8 ms, which is still over the 25 that is wanted.

## Relays

A relay cannot check a token, and believing its user number would let anyone spend that user's share. It remembers the credentials that a replica has accepted.

`Origin` is still believed only from a relay that the operator has named, now by address (`--relay-networks`) as well as by certificate. Believing it from anyone is harmless
to the ledgers, where it only subdivides a party. But admission under overload still counts clients and not parties, so one connection could claim a thousand shares there.

## Left as it is

- At the door only parties take turns at writing. If a party's clients did too, the modest ones' quick answers would hide a standing queue from admission.
- Notices name the members and their client URLs to any connection, because clients find the replicas that way before they log in.

## The exact rules

[The manual](../docs/capacity.md#shares) has what a user sees of shares, watches and room for responses. These are the rules behind it, at cluster version 4.

Limits that clients have in common are divided among *parties*. A party is a user or, with authentication off, an address (for IPv6, a /64).

- A party may take more only while it holds less than eight times what is still free. So one that is alone can have five sixths of a limit, and those that compete
  end up level. The last sixteenth is for parties that hold little. The same rule divides a party's share among its connections.
- With authentication on, all callers without a valid credential are one party, *strangers*. They have a sixteenth of each limit, and about 2,500 requests or 2.5 MB
  a second on each of a replica's servers. Beyond that a native connection waits its turn. One that has shown a credential which is still valid does not.
  Over gRPC and JSON, a call other than a login that has an expired token and finds no room is told that its token is invalid, so that its client logs in again.
- Logins are divided by address, and addresses take turns at bcrypt. Wrong passwords get a fifth of the time that right ones may have.
- A relay divides its own limits in the same way. It counts a caller as a user once a replica has issued or accepted its credential, and asks one before it would pace a gRPC connection. At the replicas its clients count
  against their own users or, for logins and with authentication off, against the relay's address.

Each user's watchers (each address's, with authentication off) are served in a lane of their own, which has an equal part of a bounded slice of the loop. Watchers that
need more than that fall behind, and delay only their lane. There are eight lanes, so beyond eight parties some share one.

A large revision is encoded in slices, once for all the watchers in a lane that need the same events, and only when there is memory for it. It is kept for them even if it is compacted
meanwhile, until as much as the history and the held share together has been written after it. In the last resort:

- A watch **without fragments** gets a revision's events in one response. Beyond 3/128 of the budget that borrows from the heap, like [a large read](../docs/capacity.md#large-reads), and beyond the largest response the watch is canceled as compacted at the next revision, with a reason that says so.
  Read the range again, or watch with `WithFragment`, which has no such limit.
- A stream that has left a response unread for 10 s, while others wait for that memory, ends with `Unavailable`. Its client resumes.
  A response that has been written to the socket holds none. A relay has 128 MiB for such events, under the same rule.

Over gRPC and JSON, a call whose caller's share is full waits, at a point where it has done nothing.

- A gRPC request of over 16 KiB gets HTTP/2 credit once there is room for the whole of it. A JSON request that finds no room is refused, with 429.
  A proxy's requests need no credit while under half of the room is used, since HAProxy would deadlock as it waited. Beyond that, its requests may be refused or time out.
- A read drops a response for which there is no room, waits for so much, and runs again. A stream's next message waits, but not a gRPC watch's, which needs none:
  it counts as [unread events](../docs/capacity.md#watches) until it has been sent. If its stream ends first, it takes room then, or the stream ends with `Unavailable` without it.
- While anybody who holds no more has waited for a quarter of a second, a read or a stream whose client has taken nothing for 10 s loses its response: over gRPC it ends with `Unavailable`, and over
  HTTP/1 its connection is closed. A write's response does not, nor does a backup over gRPC.
- A gRPC transaction that writes only if it succeeds, and returns keys only if it fails, is treated like a read. When it returns any, it has written nothing. Kubernetes' transactions are of that kind.
- Any other write that returns keys, through a range or `prev_kv`, first waits for room for one value of the largest size. So one party has about 120 such writes
  under way on a replica at 5 GiB, and about 25 at 1 GiB or less. If its line has not moved for 3 s, they go ahead without.
- No write that returns keys runs until its response has room, at its replica and at its relay, and neither does a native client's. That is 16 KiB and four times its request at first. One that needs more than that and what is left of its batch's 512 KiB is
  [deferred](../docs/capacity.md#many-commands). It then waits for room for about what it was seen to need, and for eight times as much each time that proves too little. A write that gets none times out.
- Over gRPC and JSON, what the promise does not cover comes from an overdraft of a quarter of the limit on messages (about 12 MB for each GiB of the budget).
  A costly write whose client has left gets no turn. Should a response have no room all the same, because another copy of its write ran for a caller that was waiting too, it ends with `DataLoss` (500 over HTTP) and a text that says that it was applied. No client library repeats that.

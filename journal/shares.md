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

# Bounding what a command costs

**The store prices a command from replicated state before running it, and refuses one over the leader's limit. Commands that cost far more
than their size are deferred by the state machine, and paced by the door.** [docs/capacity.md](../docs/capacity.md#what-a-command-may-cost) has the rules.

## The problem

The only limits were on a request's bytes and on live keys in its ranges. Neither says what applying it takes. A put with `ignore_value` is 20 bytes
and copies 1.5 MB. A nested response was moved twice at each level. Deleted keys were visited and not counted. Each put on a lease checked the
permission for every key on it. The check for duplicate keys was quadratic, and ran before the credential was looked at. And since such commands
are in the log, a restart met them again.

## Options

| Option | Why not, or why |
|---|---|
| Count while running, and roll back | Needs an undo log for every index, on the path of every put. An estimate is a second look at keys that are then in the cache. |
| Stop by the clock | Replicas would disagree. |
| The door estimates the cost before logging | The cost depends on the state when the command runs, which a client can change in between. |
| Hold all of a client's writes while it is in debt | A new connection for each command evades it. By address, it would hold back thousands of honest clients. |
| **A batch carries an allowance, and the store defers what needs more** | Chosen. The first attempt stops as soon as its count passes the allowance, nothing rests on a guess, and cheap commands never wait. A costly command crosses the log twice. |

These were weighed by reasoning; only the last was built.

A deferral is not kept as a result, and no client sees it. The call stays forwarded, so if it times out while waiting its outcome is *unknown*:
another door may hold a copy.

## Keeping the counts deterministic

- Replicas forget deleted keys at different times. A range at the present revision skips them in the index. One at a past revision, inside a write,
  looks at the keys that exist and at the log since that revision, both of which every replica has.
- A lease's list of keys is in a different order after a catch-up, so stopping at the first forbidden key would cost differently. A small lease is
  charged for all its keys. A large one has an ordered index, and the check jumps over all that one permission covers.

## What the fuzzer found

`FuzzCost` builds a state and a request from its input, and compares the heap, the arena and the thread's CPU time with what was charged.

- Renewals were at first exempt from rationing, so as never to cost a lease. With 200 permissions over one lease's keys, a hundred of them in an entry
  had an excess of 44 million units. Exempt only from refusal, one then reached 26 million. They are now treated like any
  other command. Whoever can make a lease that costly to check may write all its keys, and so could revoke it anyway.
- A delete went through the deleted keys in its range: five of them in a transaction of 146 bytes took 11 ms, free of charge. It now skips them.
- Permission checks were charged the same for any length of key: a hundred renewals of a lease with very long keys took 35 ms. They now pay for the bytes compared.
- A delete with `prev_kv` made room in its response for each old value, but not for the key. With keys of 4 KiB and empty values, `append` did
  the growing, a quarter at a time: 22.8 MB of heap for a cost of 4.8 million units. It took 8 cores 500 s to find. The delete now measures
  its response and makes room once. A put with `prev_kv` had left out the key too.
- One finding was the fuzzer's own: a single small record took 5 ms, which was one fault on a huge page. A server takes those ahead of time, so the fuzzer runs without huge pages.

After the last of these fixes, five runs of five to eight minutes on 8 cores (277,000 inputs) found nothing. To look for near misses, three more
ran with limits of 3 bytes and 4 ns a unit in place of 4 and 8, and found nothing in 147,000 inputs. Nor did an hour at `4fec76f` (840,000 inputs). The other twelve fuzz targets each ran for
ten minutes on 8 cores at 969a077, with no finding ([the counts](data/command-cost-fuzzing.txt)).

## Other wrong guesses

- A party at first paid off its debt as fast as the cluster did. One that used a new connection for each command then kept another party's cheap
  commands waiting for 16 ms, in `TestGreedHurtsOnlyTheGreedy`. Each level now pays more slowly than the one above.
- A deferred write with a lent identity holds back the release of every later result in its door's session. The door now releases those gradually.

## What a unit takes

Single runs on a busy machine, in thread CPU time:

| Command | Excess, millions of units | ms |
|---|---|---|
| 1,900 puts by a limited user, on a lease of 60,000 keys | 5.0 | 2.6 |
| a nested range of 20,000 small keys | 6.7 | 2.9 |
| five copies of 1.2 MB, into fresh memory | 6.1 | 4.5 |

Beside a stream of the costliest commands that are accepted, 20,000 ordinary commands a second had a p99 of 11.5 to 11.9 ms, against 7.5 ms alone
([one short run](data/command-cost-attacks.txt)). So such a client does still show in others' p99, by about the time of one of its commands.

## Not bounded

- Changes to users and roles are rationed, but one of them takes as long as it takes. Only root can make them.
- A client with its own session can leave 262,144 results unacknowledged, and then have them all freed by one command.

## The exact rules

[The manual](../docs/capacity.md#what-a-command-may-cost) has what a user sees of these limits. These are the rules behind it, at cluster version 4.

A higher value is lowered, with a warning. A replica applies its flags to its own clients, before anything is logged, so they can be changed one replica at a time, and large values stay
readable when they are lowered. A large command may [cost](../docs/capacity.md#what-a-command-may-cost) more for its size, whoever leads. The default `--max-command-cost` rises with the flags too, for small writes that return large values.

A command that would pass `--max-command-cost` (8 MiB) is refused with `InvalidArgument`, and changes nothing. The leader's limit applies, and an entry that was logged without one is replayed without one.

- A range request, a transaction of nothing but ranges, `LeaseLeases` and `LeaseTimeToLive` are read in slices, and may cover any number of keys, if [the response fits](../docs/capacity.md#memory-and-overload). Only their comparisons and permission checks count.
- Inside a write, a range of keys at a past revision also pays for a look at every change since that revision.
- A range that wants only its oldest or newest key, as a contender for a lock does, pays just 160 for each beyond the first thousand. It does not count against `--max-write-keys`.
- The keys that a delete or the end of a lease removes do not count against this limit ([etcd.md](../docs/etcd.md#deleting-a-large-tree)).
- A change to users or roles is never refused for its cost. A lease renewal is only if checking its keys takes thousands of separate permissions, or huge ones. For a user who is not root, it takes two commits if the lease has more than about a dozen keys to check.
- Each list in a transaction has etcd's limit of 128. With nesting, it may have 2,048 operations and comparisons in all. Both [can be raised](../docs/capacity.md#larger-requests). Apart from those lists, a message may have 32 fields, counting repeated and unknown ones.

A response over 2 MiB is built only by a replica that has a client waiting for it. A later retry gets `ErrResultDropped` from any replica.
So does a hedge, and the client or relay then waits for its first copy.

A command may always cost 16 KiB and four times its own size, which covers ordinary puts, renewals and swaps. Only the *excess* is rationed.

1. Each batch carries a small allowance for its commands' excess, or none while the cluster has lately spent much.
2. A command that needs more is *deferred*. It does nothing, no result is kept, and its client is not told.
3. Its replica queues it, and sends it again alone when its turn comes. Such commands together get about a quarter of a replica's time,
   one user or address two thirds of that, and one connection half. A client that sends more delays only its own costly commands, until they time out.
   A write that may return keys also waits until [its response has room](../docs/capacity.md#room-for-responses).
4. Once an entry's commands have spent as much excess as one command may, the rest of its costly ones are deferred too.

Comparisons and permission checks in reads take turns in the same way.

A renewal that names many leases, as those of relays and busy streams do, costs 160 for each and up to 4,096 for its permissions. It runs at once, and its excess is charged afterwards.
While its user or address is in debt, their further such renewals take turns for another quarter of the time, and do not postpone expiry. A renewal of up to three leases never waits.

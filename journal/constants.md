# Fewer constants, with no value changed

## The problem

`scripts/tuning-constants.go` counted 1,589 named numeric constants, and the goal was under 1,462. **The goal was missed: 68 went, which leaves 1,521.** [The ceiling](../scripts/ceilings.json) has the present count.

The guess was that many were copies. To find them, all were listed by value with their comments, and each group was read. Those judgements are model-labelled.
Two constants were merged only if they had the same meaning as well as the same value. Nothing was inlined, and the counter is as it was.

## What went

| Kind | Fewer | Now |
|---|--:|---|
| etcd's field numbers, in four packages | 10 | `api/etcdfield`. The watches' encoder had a fifth set, as bare numbers. |
| The first format of the state, five times, and the first edition of the rules, three times | 6 | `version.FirstState` and `FirstRules` |
| Plain aliases of another constant | 8 | The constant itself |
| Sentinels and fixed numbers: the watch ID −1, never, the largest term, a hash's multiplier, gRPC's prefix | 7 | One each |
| Socket options that `x/sys/unix` names | 3 | Its names |
| Limits that the client shares with the relay or a server | 10 | `api`, `api/dial` and `routing` |
| Limits and sizes that the servers, the core and the relay share | 24 | Chiefly `service/limits.go`, `poll`, `queue` and `vfs` |

The simulator's digests of 90 seeds were the same before and after. So was the program's disassembly, apart from addresses and one function: `Frontend.countAnswer` now inlines `Histogram.Add`, since its package imports that one directly.

## What found nothing

- **Dead code.** `deadcode` lists only the in-memory file system and a few functions for tests or for users of the client. No constant was used by tests alone.
- **Options that nothing sets.** A search for exported fields that the product only reads found two, `BeforeCommand` and `SegmentBytes`. Tests need both.

## What was left on purpose

- **Equal by accident.** Forty constants are 1,024, and 30 are 256. Many a timeout is 1 s or 100 ms, each for its own reason.
- **Defined from another, with a meaning of their own,** such as `absenceLasts = group.LeaderTimeout`. To remove the name would be to inline it.
- **A replicated limit beside a local one,** such as the 96 bytes at which a holder's name and a traced name are cut off. To change the first needs a new cluster version.
- **`store.Write`, `Read` and `StaleRead`,** which alias those of `store/request`. Their removal was tried. Callers have variables called `request`, and would have had to import a part of the store.

## What the rest are

By a rough match of names and expressions, about 520 are times, 275 are sizes in bytes, and 85 number formats and fields. The other 640 are counts, ratios, costs and layouts.
`store` (87), `etcdapi` (84), `routing` and `node` (82 each), `h2` (72) and `health` (62) have the most.

The guess was wrong: only one in 23 was a copy. The sixty more that the goal needs would have to go with their mechanisms, and that changes behaviour.

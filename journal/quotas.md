# Quotas, and the reserve of a full store

**The problem.** In a trial as a platform team, one ordinary user filled the store. Another team's puts, lease grants and locks were then refused, nothing said whose data it was, and nothing could slow that user down.
Promise 9 says that no one client can stop the cluster. [docs/quotas.md](../docs/quotas.md) describes what was built.

## Counting a prefix

Records have no owner, and adding one would change every record's format. So bytes and keys are limited by prefix, and only leases and calls by user. Every change of a key passes through one function, which adjusts the usage.
Two things do not fit that: a new quota on a prefix that already has millions of keys, and a range deletion, which hides its keys without visiting them.

| Option | Why not, or why |
|---|---|
| Count the prefix in the command | A command's cost must be bounded. Two million keys would stop the state loop for a large part of a second. |
| Keep byte totals in the ordered index, beside its counts of keys | Every overwrite would have to find its leaf. Overwrites leave that index alone today, and all clusters would pay, with or without quotas. |
| Let a deletion report its bytes by prefix when it is settled | It needs a total for each quota in each deletion, which is in the export. It does nothing for a new quota, nor for one that is set while a deletion is under way. |
| **Count in slices, with the cursor in the replicated state** | One mechanism serves both cases. Ticks drive it, with the slice that deletions already have, so it adds no constant. |

The first draft began the count from zero after each deletion. A team could then have deleted 4,097 keys and written freely until the count caught up. So the old figure stands, as an upper bound, until the new one replaces it.
The second draft began again at each deletion, so that a team which kept deleting would never have got its room back. Now a count always ends, and another follows if it must.

etcd lets a transaction delete to the end of the keys and then put one of them. Crediting that key's delete beside its put would have let a prefix grow without limit, and the same trick returned a key's charge to the reserve.
Both were found by reading `request.CheckDuplicates`, and both are tests.

`store.TestUsageEqualsARecount` holds the usage to a recount after each of 200 random entries, on two replicas that write their deletions' markers at different times, through copies and a restore.

**Cost.** `BenchmarkPutsUnderQuotas` applies 1 KB puts spread over 1,000 prefixes. On a busy machine three pairs of runs gave 1,111, 1,438 and 2,344 ns a put without quotas, and 1,309, 1,467 and 2,469 with them.
That is too noisy for more than "at most 0.2 µs", of about 8 µs that a write costs a replica. With no quota the cost is one test of a length.

## The reserve

| Option | Why not, or why |
|---|---|
| Always allow leases, and a few small keys on each | It has no bound: a user with a million leases could add gigabytes. |
| Allow each user a fixed number of leases in a full store | A fleet that already has 40,000 could replace none of them. |
| **Charge each new lease and key to its user, until it ends** | Bounded, and a lock that is released gives its room back. It costs state, but only while the store is full. |

A user may hold half of what the others leave, as in the other shared limits. The charges are dropped once everything fits in the store itself. Overwriting a key returns nothing, or a user could have drawn without limit by putting each key twice.

## A rate across replicas

| Option | Why not, or why |
|---|---|
| Decide in the state machine | Reads are not logged, and a refused write would already have cost its place in the log. |
| Give each replica a fifth | A client with one endpoint would get a fifth of its rate. |
| Divide the rate by reported demand | It needs an estimate of demand, and a rule for each way that can be stale. |
| **Every replica keeps the whole schedule, and hears of the others' calls** | No division at all. Lost reports only make it lenient. |

In `throttle.TestTheRateIsOfAllReplicasTogether`, a user who offers 2 or 100 times its rate, at one replica, at five or at each in turn, gets between 100% and 105% of it over a minute. One at 80% of its rate is never refused.

A refusal is not final, since another copy of the same call may be waiting at another replica, and run. It says only that this copy went no further, as a refusal for overload does.

After a pause a replica gets all its peers' reports at once. Charged in full, they would have refused an honest user there for as long again. So the debt is capped at 2 s, which is what lets a synchronised burst gain. That was not enough: see [B2365](bugs/b2365-rate-delays-others.md). [B2364](bugs/b2364-rate-judges-steps.md) has how a call of several steps is charged.

## Metrics name nobody

The first plan was a series for each quota. But a scraper shows no right to see keys or users, and the other metrics keep to that. So they give the fullest ratio, and `quota list` gives the name.

## Beside a greedy team

**These runs did not show that others keep their p99.** [A later one](final-measurements.md#a-greedy-team), on a calm host, had 1.2 and 1.6 times the healthy value. `lab attack` ran three times at `ebfb14b4`, with 20,000 commands a second, on a machine that lost 3 to 11 cores to its host. Each cell has the bystanders' p99 in ms, and their failed commands.

| Attack | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| `none` | 7.8; 0 | 42; 0 | 55; 0 |
| `greedy-team` | 408; 491 | 32; 0 | 352; 147 |
| `greedy-team-relay` | 62; 0 | 28; 0 | never; 2,061 |
| `full-store` | 126; 0 | 50; 0 | 48; 0 |

No answer was wrong, and in a full store the others lost no lease or lock. The failures' texts were not kept, so the host is not shown to be their cause.
On another busy machine, at half of that rate, p99 was 53 ms with no attack and 61 and 58 with the two greedy ones, and nothing failed.

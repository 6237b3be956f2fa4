# B1911 to B1913: what an independent reading of the quotas found

The reading is model-labelled. No release had these bugs.

## B1911: the reserve let a full store grow without limit

A user put a key of 1,000 bytes on a lease, which drew on the reserve. One transaction then emptied that key and put 1,000 bytes elsewhere, which passed since it added nothing.
Deleting the first key returned its charge. Repeated, this took a store of 1 MiB to 2 MiB, with nothing drawn.
Now what a transaction takes off a key with a charge pays for no other key. Test: `store.TestRoomFromTheReserveCannotBePassedToAnotherKey`.

## B1912: a user's rate stranded a key in a line

The Lock and Election services repeat a step that is refused for load, but knew that refusal only by etcd's error. So a refusal for the user's rate ended a waiting call, and its withdrawal,
refused likewise, counted as done. The key then held up everyone behind it for as long as its lease was renewed.
Both are now repeated. A refused withdrawal also shows its ticket, which needs no credential and so counts against nobody. Test: `steadyhand.TestARateNeitherStrandsACandidateNorCostsItsPlace`.

A client's own `concurrency.Mutex` is made of ordinary calls, which a rate can refuse as an overload can. Exempting deletes would have let a user delete at any rate, so the manual says so instead.

## B1913: a replica's own reads were throttled

Before it admits a watch or judges a user's rights, a replica makes a linearizable read in that user's name. The throttle delayed or refused it. After a refusal the rights were judged by a state
that no quorum had confirmed. Those reads are now exempt. Five logins and watches through a relay, for a user over its rate, took 3.8 s before and under 0.1 s after. Test: `throttle.TestWhatIsNeverThrottled`.

## What held

Nothing was found on which replicas could differ, or that an old log would replay differently, nor a way past a prefix's quota. While one user flooded a relay at many times its rate,
another's puts through that relay had a median of 3.7 to 4.0 ms against 3.7, and none failed. That is one run, on a busy machine.

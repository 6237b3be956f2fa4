# B65: a flood of sessions made others' writes fail as forgotten

**Found by** an independent test of the admitted limits.

**How it showed.** With authentication off, beside one connection that opened some 80,000 sessions a second, up to a tenth of the puts by
clients that write every 3 s ended as "outcome unknown: too old to be retried". They were first attempts.

**Cause.** Each session that is crowded out raises the one floor for `born`. It passed the index that an idle client had last heard, and the
client could not tell that refusal from one of a write that had run.

**Fix.** The log cannot tell clients apart, so the floor stays shared. But a door sees every copy that is applied after a call comes, and
now says when the first of them was the refusal. If all of a write's copies end so, or are refused, none ran. The client, or a relay that
lent the identity, then sends it again with the index from that answer, up to five times.

Under such a flood a write still ends as unknown if one of its copies was lost, or if it has a request identity of its caller's own. So do
those of older clients.

**Cost.** One field in answers, which older clients ignore. Such a write takes another round trip.

**Test.** `client.TestAWriteThatIsForgottenBeforeItRanIsBornAgain` and `relay.TestALentWriteThatIsForgottenBeforeItRanIsBornAgain`, which
fail without the fix, and `replica.TestAForgottenWriteIsKnownNotToHaveRunOnlyIfEveryCopyWasSeen`.

On real processes built with a table of 20,000 sessions, beside 70,000 new ones a second, 92 of 283 puts failed without the second sending, and none of 1,133 with it.

**What stays open.** To run a write that may have run, the store must know that it has never seen that session. Without users, a new client looks just like one of the flood, so that takes memory for every session of the last five minutes: 24 million at this rate.
Floors divided by a session's hash were weighed. A flood of random sessions raises 65,536 of them within a few seconds. The answer is true, and nothing runs twice.
`store.TestWithoutUsersAFloodOfSessionsSparesANewClientsRetry` is expected to fail.

No bounded state can close that. Two floods that differ in one session must leave different states, since a copy from that session must be refused after one and run after the other. So the state grows with the flood, unless new sessions are refused.
Promise 2 names the limit, and the answer that a retry beyond it gets.

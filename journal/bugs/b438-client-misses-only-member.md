# B438: a simulated client never asked the only member

**Found by** `TestSeedsWithForks`, seed 470, at `312de21a`. A cluster had shrunk to one member, and an addition had no answer for 30 s.

**Cause.** The member never saw the request. After each refusal the simulated client picked another of twelve machines at random, and 97 picks missed the right one, which happens once in 10,000. Real clients go through their endpoints in turn.

**Fix.** After 48 copies of a request, so does the simulated one. The limit and the checks are unchanged, and so is every run in which no request has that many copies.

**Test.** That seed.

# B52: with a name server or a name's first address down, the client and the relay never connected

**Found by** an independent test of the Go client and the relay.

**How it showed.** With the first of two name servers down, or the first of a name's two addresses, no connection was made in 45 s.

**Cause.** A dial had a fixed 2 s, look-up included, and each began from nothing.

**Fix.** The limit doubles, up to 20 s, while dials run out of it. Package `api/dial` lets a look-up outlive its dial, so that the next
joins it or takes its result, and tries a name's addresses side by side, 250 ms apart. Of the same kind: replicas gave a dial of a peer 0.5 s, look-up included, and now
use that package too; and a relay's side link goes to the address that its main link reached, with no look-up.

**Cost.** An endpoint that keeps accepting connections and saying nothing is given up after as much as 20 s. Others are dialled beside it, as before.
A lost query now costs a dial the resolver's own timeout, usually 5 s.

**Test.** `TestASlowDialSucceedsInTheEnd`, and the tests of `api/dial`.

# B42: a JSON stream that ended early made net/http panic, and cut the next request

**Found by** an independent test of recorded histories.

**How it showed.** At a replica that was shedding, 200 renewals over JSON logged 200 panics, and 44 of the requests that followed lost their connections.

**Cause.** Streams were served in full duplex, and the handler could return with the body unread, or still being read. `net/http` cannot reuse such a connection, but tried to.

**Fix.** A short body of known length, such as one renewal, is read before the call begins. Any other stream says `Connection: close`, however it ends. The gateway's library also logged a line for each such request, and for
each malformed one. It is now silent.

**Cost.** A client that streams its requests needs a new connection afterwards.

**Test.** `gateway.TestAStreamThatIsRefusedDoesNotCutTheNextRequest`, which fails without the fix.

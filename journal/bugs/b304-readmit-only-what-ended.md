# B304: an expired token opened a new watch after a brief cut

**How it showed.** A client of etcd's had watched once, and closed the stream. Its token expired, and its replica was cut off for 3 s. A new watch was then accepted, and showed later writes.

**Cause.** The fix for [B259](b259-blip-ends-fixed-token.md) remembered that a connection had once shown a token in time, and that the server had lately been cut off. It never asked whether a stream had been ended, or how many.

**Fix.** A connection counts places (`etcdapi/readmit.go`). Only a valid token adds one. A stream that the server ends with `Unavailable` leaves its place for a minute, and any other end gives it up.
The transport reports the end under its own mutex (`h2.Stream.OnEnd`), since a report from the stream's context could come after the client's next stream. The server-wide time of the last cut is gone.
To delete readmission would have been simpler, but brings B259 back.

Receipts were the other way to keep an expired token alive without end. None now lapses later than 24 hours after the token. That figure is a choice, not a measurement:
a shorter one would fail more Lock calls that wait through a relay. A relay ends such a call a minute early, while it can still withdraw the key.

**B259 stays fixed.** In one run each, 24 of etcd's clients with an expired token used one replica, three, one relay or two, while two replicas of three paused for 6 s.
All kept their watches and leases. With readmission switched off, 0, 17, 0 and 0 kept their leases.

**Left as it was.** An open stream, readmitted or not, can add watches.

**Tests.** `etcdapi.TestOnlyTheStreamsThatTheServerEndedAreTakenBack` and `native.TestReceiptsCannotBeRenewedForEver`.
`TestAStreamThatABlipEndedIsTakenBackWithItsExpiredToken` now waits for the blip to end its stream.

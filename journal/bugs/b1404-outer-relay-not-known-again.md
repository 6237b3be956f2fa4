# B1404: behind two relays, a short outage costs a client with an expired JWT its leases

**Found by** an independent test of the fix for [B1302](b1302-stand-in-lost-on-redial.md). `cae2f07e` has it too.

**How it shows.** A relay's endpoint was another relay, which was paused for 6 s. Both Go clients, whose fixed JWTs had expired, lost their watches and their leases of 20 s, in two runs of two. Those at the inner relay lost nothing.

**Cause.** The inner relay's stand-in for a receipt ends with the connection. Steadyhand's client gets it back by the blank receipt that it showed before, but a relay shows none.

| Option | Verdict |
|---|---|
| The outer relay shows a blank receipt, as the client does | It mends only a new link to the same process. A sidecar holds two links of many, and a tier is restarted at each upgrade. |
| Pass the shown receipt on with each call, unchecked | A relay merges watches and renewals by token, so a forged receipt would ride on a good one. |
| **Chosen:** hand the replicas' receipts on, and have a replica check each that is shown | The only one that was built. |

**Fix.** `native/passedreceipts.go`. [B1064](b1064-chain-of-relays.md) had rejected handing receipts on, since their frames name no request. Here a connection is given one only for a purpose for which it has a stand-in.
The check is an ordinary call, `OP_AUTHORIZE` with that receipt, so it has an ID, is hedged, and crosses any number of relays. No stand-in answers it. An older replica denies it, and the stream ends as before.

**A wrong turn.** At first a receipt was checked only beside the same token. A request on an open stream carries no token, so the receipt for a watch's range was ignored, and the watch ended when it moved.

**Cost.** A relay stops reading a connection for one round trip for each receipt that is new to it, and paces those as a stranger's until one is good. That is nothing for a sidecar. A large relay behind another would wait seconds, which was not measured.
If no replica answers, the connection is closed, so that its streams move and do not end. The room for stand-ins rose from 4 to 16 MiB.
With receipts the outer relay can pool its watches. Relays refuse a stream with several credentials, so after one refusal it keeps them apart.

**Test.** `steadyhand.TestStreamsOutliveTheirJWTAndEveryRelayBehindTheirSidecar` restarts every relay of chains of two and three. `native.TestARelayTakesAnExpiredJWTOnlyWithAReceiptThatAReplicaAccepts` holds what a forged receipt may not do.

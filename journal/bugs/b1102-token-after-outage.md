# B1102: after an outage, a token that was in use is called invalid (open)

**Found by** an independent test of both Go clients with users.

**How it showed.** Three replicas of five were cut off for twice `--auth-token-ttl`, and came back 2 s apart. Clients with fixed simple tokens had gone on making serializable reads.
Once the first was back, up to 4 of 20 watches ended with "invalid auth token", and one token stayed refused.

**Cause.** Contact with a majority is taken for proof of an expiry ([B1081](b1081-live-token-called-invalid.md)), but a use is recorded at one replica, which need not be in it.

**Not fixed.** Two ways were weighed, and neither built. To stay in doubt until every voter has been heard would, while one is dead, keep clients that wait for "invalid auth token" from logging in again.
To leave outages out of a token's time would revive tokens that nobody had used.

**No answer is right in both cases.** A majority sees the same whether a silent voter is dead and the token unused, or cut off and the token in use. In the first case the token must be refused,
and some clients log in again only on these very words. Doubt for a few seconds after an outage would only move the boundary, and keep those clients out meanwhile.

**Test.** `uses.TestATokenThatWasUsedThroughoutAnOutageOutlastsIt` is expected to fail.

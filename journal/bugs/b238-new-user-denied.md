# B238: a client that became another user had every write denied, even those that had run

**Found by** an independent test of the clients.

**How it showed.** A running Go client's certificate, or its user name, was replaced by another user's with the same rights. Every later write and renewal was denied, and its leases expired, in 8 runs of 8. Writes that were in flight were reported denied although they had been applied.

**Cause.** A session is its first user's, and anyone else got "permission denied". That says that no copy ran, which nobody had checked. And the client, which could not tell it from a real denial, kept the session.

**Fix.** The refusal is now `api.ErrNotOwner`, with the code `Aborted`, which says nothing of other copies. The same goes for a certificate that names no user. The client gives up the session. If no copy can have run, it sends the write again in a new one, and otherwise reports an unknown outcome.
A review found that a copy whose result was dropped did not count as having run, if a login came next. It does now; that was never seen on real processes. `client.TestAWriteWhoseResultWasDroppedIsNotRepeatedByTheNextUser` shows the write running twice without it.

**Cost.** A write that is in flight at the change may end with an unknown outcome. While a client has connections under both certificates, some writes take a second round trip and a session of their own. No state changes, so neither does any format.

**Test.** `client.TestAClientGoesOnWritingAsAnotherUser`, which fails without the fix. `store.TestASessionKeepsItsOwner` and `TestADeletedUserIsNotToldThatItsWriteWasRefused` required the old error, and now require the new one. So does the simulator, when root sends a copy of a user's write.
So do `steadyhand.TestNobodyUsesAnothersSession` and the simulator's check of a stolen identity.

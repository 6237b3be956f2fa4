# B3: a client could use the session that a replica lends

**Found by** an independent test of security.

**How it showed.** A native client sent puts under the public history ID as its session. Stock clients' puts through the first leader were
then acknowledged and never applied. With users on, any user could take that session, and stop all stock writes through that replica.

**Cause.** The history's name is the first leader's boot number, and a replica lends identities under its boot number. The store kept
clients out of such a session only with authentication on, and only if the replica had used it first.

**Fix.** The store knows from each batch whether an identity is lent. It denies any other command in a lent session, and a replica that
finds a client in its session takes it over, without that client's results and numbers. Nothing rests on the boot number being secret.

Of the same kind: a door answered its waiting call with the result of any logged command that had the same numbers, so a client could have a
stock write answered with its own. A lent write now takes only the result of its own door's copy.

**Cost.** One more look in the table of sessions for each write. The store's rule holds from edition 1, so old entries replay as they did.

**Test.** `store.TestNoClientUsesTheSessionThatADoorLends` and `replica.TestALentWriteIsNotAnsweredByAClientsNamesake`. Each fails without
its rule.

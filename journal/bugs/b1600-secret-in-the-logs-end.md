# B1600: the users at the end of the log lacked its secret

A replica without a quorum judges `accept-risk` by the users as the unapplied end of its log would leave them (`Store.AuthAfter`).
That ignored an entry which brings [the tokens' secret](b1521-tokens-from-backups.md). So if every replica crashed just after the finalize, a later change
of users in the same end of the log seemed to have a bad token, and was skipped.

**Found by** reading, in the independent check of B1521. It was in no release.

**Fix.** `AuthAfter` takes the first secret on offer, as `Apply` does. `store.TestTheUsersAtTheEndOfTheLogTakeTheTokensOfItsFirstSecret` fails without it.

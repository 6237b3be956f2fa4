# B1600: the users at the end of the log lacked its secret

A replica without a quorum judges `accept-risk` by the users as the unapplied end of its log would leave them (`Store.AuthAfter`).
That ignored an entry which brings [the tokens' secret](b1521-tokens-from-backups.md). So if every replica crashed just after the finalize, a later change
of users in the same end of the log seemed to have a bad token, and was skipped.

**Found by** reading, in the independent check of B1521. It was in no release.

**Fix.** `AuthAfter` takes the first secret on offer, as `Apply` does. `store.TestTheUsersAtTheEndOfTheLogTakeTheTokensOfItsFirstSecret` fails without it.

**An independent reading** (model-labelled, nothing was run) found the order within an entry the same as `Apply`'s, and one difference that is left. The entry that finalizes version 4 offers a secret, and its command can still be refused as it is applied,
as when its token has just become void. `Apply` then ignores the secret, but `AuthAfter` takes it. If that entry is in the unapplied end of the log of a replica without a quorum, later changes of users there that carry a simple token are skipped,
so a password that they changed could still accept a risk. Stored state is not affected. Below version 4, `AuthAfter` should take the secret only if the change's command would run. That is B1603, and is fixed so: `store.TestTheUsersAtTheEndOfTheLogTakeAFinalizesSecretOnlyIfItRuns` failed before.

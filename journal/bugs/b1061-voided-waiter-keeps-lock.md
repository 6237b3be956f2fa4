# B1061: a Lock whose credential ended while it waited left its key

**Found by** an independent test of access.

**How it showed.** Root set a waiter's password again. The call failed, its client logged in and went on renewing the lease, and the key took the lock.
So it went after `auth enable`, after any change of users for another signer's JWT, and when a JWT expired behind two relays.

**Cause.** The withdrawal was sent with the call's own credential, and its refusal counted as settled.

**Fix.** A withdrawal that is denied is sent again with no credential, but with the write's [ticket](b140-unanswered-join.md#tickets). The store lets that one deletion through. To trust the server instead would have given every relay a right of its own.

**Cost.** It needs cluster version 3. A user who has lost its rights can still delete a leased key that it created with a ticket, if nobody has written it since.

**Test.** `steadyhand.TestAWaiterWhoseCredentialIsVoidedLeavesNoKey` fails without the fix. `store.TestATicketUndoesItsOwnWriteAndNothingElse` checks what a ticket cannot do.

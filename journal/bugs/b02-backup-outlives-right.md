# B2: a backup outlived the right to it

**Found by** an independent test of security.

**How it showed.** A deleted administrator, or anyone who had opened a Snapshot stream before `auth enable`, got a backup of later data, and
with its hashes root. It was enough to hold the request back, or to read slowly.

**Cause.** The call was authorized once, when its headers came. A backup is of the moment when it ends.

**Fix.** The credential is checked on the loop before the first byte and with every chunk, against the state that the chunk was taken from.
Of the other streams, watches were already checked on the loop, and RangeStream, renewals, locks and elections are made of commands and
watches.

**Cost.** One check of a token for each chunk. A backup fails if its user's password is changed meanwhile.

**Test.** `steadyhand.TestABackupEndsWhenItsRightDoes`, which fails in all three ways without the fix.

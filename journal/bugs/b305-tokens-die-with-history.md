# B305: a restore revived a deleted user's token

**How it showed.** A root user was deleted after a backup. After the restore, its old token wrote again.

**Cause.** A seal depended only on the users, which a restore or an `accept-risk` takes back in time.

**Options.** A counter that each restore raises gives two restores of one backup the same tokens. A random number drawn by `snapshot restore` differs between members.
The lineage's ID is random, logged, and changes just when history does, so the seal now includes it (`store/tokens.go`). A receipt is sealed with its token's seal, and dies with it.

**Details.** Until a leader has named a restored history, the digest of its state stands in, so that an old token cannot take a backup there.
Entries of older rules replay with the old seal. The first version resealed at the first entry of the new rules, which would have voided every fixed token at the upgrade; users from before it now keep the old seal until their history ends.
That version also forgot `AuthAfter`, which judges entries that are not yet applied, and so would have refused their tokens.

**Limit.** A restore still brings back the deleted user and its password, as any backup must.

**Tests.** `store.TestTokensDieWithTheirHistory`, and the three after it.

# B1001: a salvage lost acknowledged writes, and did not list them

**Found by** an independent test of salvage with `--without`, on real processes.

**How it showed, and why.** Each case leaves out a command that the replicas had run. The list follows differences through keys and revisions, and these went by other ways.

| What differed | The way |
|---|---|
| A transaction on other keys was lost | The omitted command had used up its batch's allowance. A deletion that had been deferred now ran before the transaction, and their revisions cancelled out. |
| A refused put replaced an acknowledged value | It now fitted the quota, and a later put did not. [B870](b870-salvage-runs-refused-write.md)'s rule looked for such a put only after the step that differs. The same went unlisted at the log's end. |
| A lock expired, or a refused revocation deleted it | With users on, a lease's keys decide who may renew or revoke it. |

**Fix.** A costly command that follows a differing one in its entry is listed, and so is any retry of a listed one. A write that may have been refused is listed wherever another step could hide its revision.
With users on, every later end of a lease is listed. Revocations and expiries now name the keys that they delete, as far as those go in the same entry.

**What remains.** The log holds no results, so the list rests on knowing every way in which one command affects another. The keys of a lease that now lasts longer are not named.

**Cost.** Longer lists: 9,943 keys in place of 9,272, over the 2,000 random logs of `salvage.TestEveryKeyThatDiffersFromTheFirstRunIsListed`.

**Tests.** `salvage.TestAWriteThatRanBeforeADeferredOneIsListed`, `salvage.TestARefusedWriteIsListedThoughTheRevisionsDoNotShowIt`,
`salvage.TestALockIsListedIfARefusedRevocationNowTakesIt` and `salvage.TestALockIsListedIfItsRenewalsAreNowRefused` fail without the fix.

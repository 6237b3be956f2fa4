# B19: setting an earlier hash again revived old tokens

**Found by** an independent test of security.

**How it showed.** A password was set by its hash, changed, and set by the same hash again. A token from the first setting wrote again.

**Cause.** The tokens' key came from the hash alone. Plain passwords hid that, since each gets a new salt.

**Fix.** Setting a password stamps the user's record with the number of changes so far, and the key comes from both. A user that is deleted
and made anew already had a new ID, and turning authentication off a new epoch.

**Cost.** The state's format is 8, since a user's record may have one more field. The rule holds from edition 1: old entries replay as they
did, and tokens from before an upgrade go on working.

**Test.** `store.TestSettingAnEarlierHashAgainRevivesNoToken`, which fails without the fix.

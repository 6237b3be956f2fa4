# B1060: a list that named no key replaced that of a CA with the same name

**Found by** reading, as what remained of [B255](b255-namesake-list.md).

**How it showed.** Two CAs have one name, neither is in the bundle, and their lists have no key identifier. A file with only the second's list lets in what the first has revoked.

**Cause.** Two absent identifiers counted as equal.

**Fix.** Such a list gives way only to one that revokes all that it does.

**Cost.** Such a CA cannot undo a revocation without a restart, and each of its lists that a later one shortens stays in memory until then.

**Test.** `secure.TestAListThatNamesNoKeyDoesNotReplaceANamesakes` fails without the fix.

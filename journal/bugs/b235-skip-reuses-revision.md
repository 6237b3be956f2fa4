# B235: a skip gave its revision to the next write, which watchers missed

**Found by** an independent test of the operator's tools.

**How it showed.** A put was acknowledged, no write followed, and it was skipped without `:revision`. Nothing was refused. The next put got the same revision, and a watch that had seen the first resumed after it, with no error.

**Cause.** Revisions that came out otherwise than a leader had logged were refused only if a command had followed. But readers and watchers see a revision too, and expiries take them.

**Fix.** Such a skip is refused in any case, with the advice to add `:revision`, unless the cluster has already served since it.

**Cost.** One more start, with `:revision`.

**Test.** `store.TestASkipDoesNotHandItsRevisionToTheNextWrite`, which fails without the fix. The first step of `TestASkipKeepsLaterWritesOrIsRefused` required this very skip to pass, and now gives `:revision`.

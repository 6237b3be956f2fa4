# B116: a kept folder from an earlier version blocks a restored majority (open)

**Found by** an independent test of the fix for [B39](b39-kept-folder.md).

**How it showed.** Two members were restored under a new token. The third had the new flags and `existing`, and kept a folder from before the upgrade. It started in the
old cluster, and the two waited for it. Nothing is lost, and moving its folder aside ends the wait.

**Cause.** That folder records no token, and its names and addresses fit the flags.

**Fix.** None yet. Founders' IDs can confirm a token but not refute one: added members have random IDs, and their token used to be ignored. Refusing on that evidence
would stop sound members at the upgrade. The replica would have to stand aside while it runs, once restored members call it under the ID that its flags give.

**Cost.** None.

**Test.** `node.TestAnOlderFolderIsRefusedUnderAnotherToken` is expected to fail.

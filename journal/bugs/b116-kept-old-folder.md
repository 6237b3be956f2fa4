# B116: a kept folder from an earlier version blocked a restored majority

**Found by** an independent test of the fix for [B39](b39-kept-folder.md).

**How it showed.** Two members were restored under a new token. The third had the new flags and `existing`, and kept a folder from before the upgrade. It started in the
old cluster, and the two waited for it. Nothing was lost.

**Cause.** That folder records no token, and its names and addresses fit the flags. The same happened with any folder if the restore was given no token.

**Fix.** A greeting says whether its caller has just been restored. A replica that is not serving, or hears no majority ([B206](b206-kept-folder-trusted.md)), and is called within 2 s by a restored majority of the cluster that its own flags would found,
stops and stands aside as in B39. It takes a majority, so that one member restored by mistake stops nobody.

The folder cannot be refused at the start. A member whose token an earlier version ignored has the very same folder and flags, and would be stopped by the upgrade.

**Cost.** One field in the greeting, which earlier versions ignore. The replica has opened its folder for writing by then.

**Test.** `steadyhand.TestARestoredMajorityGoesOnBesideAFolderThatTheFlagsDoNotRefute`, which fails without the fix. `node.TestAnOlderFolderUnderAnotherTokenStopsOnlyForARestoredMajority`, under an earlier name, asked for the refusal at
the start. With the same folder and flags it now requires that the replica starts, and stops for a restored majority and for nothing less.

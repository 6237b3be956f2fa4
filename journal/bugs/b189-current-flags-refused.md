# B189: a member refused its own folder if its flags named only newer members

**Found by** an independent test of the operator's tools.

**How it showed.** While c was down, a and b were replaced by d and e. With flags that named c, d and e, it exited with "belongs to another cluster".

**Cause.** The fix for [B6](b06-other-cluster.md) compared the flags only with the folder's roster, which can be old.

**Fix.** Before it refuses such a folder, the replica listens as an empty one would. If a caller fits its flags, and names the folder's cluster and member, it goes on. A matching token alone would not do, since tokens are often copied from one cluster to the next.

**Cost.** A folder that really is another cluster's is refused up to 5 s later. If none of the members named is up, the replica still exits, and a later start succeeds.

**Test.** `steadyhand.TestAFolderFromBeforeTheOthersWereReplacedFitsFlagsThatNameTheirSuccessors` fails without the fix.

# B117: with peer TLS, a removed member's machine could rewrite the roster

**Found by** an independent test of the fix for [B43](b43-missed-replacement.md), which caused it.

**How it showed.** A removed member's machine, whose certificate had not been revoked, replayed an old signed roster that listed it, and then one of its own. Every replica adopted that, and stopped serving.

**Cause.** The hosts of every signed roster were added to those who may sign, even if the roster was older than the replica's own.

**Fix.** Only a newer roster changes who may sign, and it replaces them. A replica on an empty disk, which has no roster, goes only by those that list it.

Such a replica cannot know of a removal until it hears a present member, as it could not when its flags named the removed host. So revoke the certificate of a machine that is no longer trusted.

**Cost.** None.

**Test.** `node.TestARemovedHostCannotSignItsWayBackIn`.

# B290: a renewed certificate that peers would refuse was loaded without a word

**Found by** an independent test of the fix for [B272](b272-allowed-names-one-way.md), which caused it.

**How it showed.** Members with `--peer-client-cert-file` had their serving certificates renewed, under names that were not allowed. Each logged "reloaded". When the links were next reset, no replica could write.

**Cause.** A replica compared its own certificates with the allowed names only as it started.

**Fix.** It does so at each reload too, keeps the last good set, and logs why.

The same test found that revoking only one of a member's two certificates does not shut it out, as on earlier versions. The documents now say to revoke both.

**Test.** `secure.TestARenewalThatPeersCouldNotCallIsNotLoaded` fails without the fix.

**Limit.** A replica's own list need not name the replica itself, so it cannot tell that a renewal of *both* certificates, or of its only one, is a mistake. That ends in the same outage, as it did on earlier versions. While a reload is refused, new revocation lists wait with it.

That limit was later staged on three real processes. With every certificate renewed under a name that none allowed, writes went on until two members restarted, and then stopped. The log gave the reason.
Once the right certificates were back, writes resumed with no restart.

# B43: with peer TLS, a member that missed a replacement refuses the newcomer

**Found by** an independent test of the limits that the documents admit.

**How it showed.** b was cut off while d replaced c. Then a died. b and d were running and connected, and had no quorum.

**Cause.** A replica admits only certificates that name a host in its roster, so that a client with the same CA cannot pose as a peer. Only a or c could have told b of d.

**Fix.** d's own word is still worth nothing. But every greeting over TLS now has its roster signed with the caller's peer key, and passes on the latest that
others have signed, former members included. From a caller that it does not admit, a replica takes only rosters whose signer it would admit now, by chain, revocation
list and host. It answers nothing. If such a roster makes the caller a member, its next call gets in.

The same refusal kept an emptied founder from hearing the members that were added after it, so that with TLS it always founded again ([B5](b05-second-founding.md)), or with `existing` waited for good.
Both now hear them. For that to outlast a power cut, the signed rosters are kept in the file `endorsements`, which nothing waits for and whose loss does no other harm.

A signature is renewed when its signer next connects, and lapses with its certificate. At most 18 are kept.

**Cost.** A signature, and about 1 KB for each signer, in every greeting over TLS. One more small file in the data folder.

**Test.** `TestAMemberThatMissedAnAdditionLearnsOfItOverTLS`, `TestAFounderThatFoundedAgainStopsOverTLS` and `secure.TestOnlyAKnownHostsSignatureCounts`.

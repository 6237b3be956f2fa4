# B6: a new member joins another cluster

**Found by** independent tests of consensus and of the operator's tools.

**How it showed.** An empty replica with `existing`, at an address that another cluster still listed, became that cluster's member,
answered from it and wrote to it. One that was left with another cluster's folder served that.

**Cause.** `identify` believed any caller and any folder, and compared the versions of different clusters' rosters.

**Fix.** A cluster must fit the flags. It does if it was founded with them, or if its roster says that this member has run with them, so that
they still work when all whom they name are gone. Otherwise they must name another of its members, by name and address, and a token that is not the
default must be its own. The caller must also ask for a member with this replica's name, or with none yet. If two clusters fit equally, the replica waits.
It says in its log and its status whom it ignores, and why. A data folder is held to the same rule, by the roster in it.

Two clusters with a member's name and address in common can be told apart only by the token, which `member add` cannot print.

**Cost.** The roster has a digest of the token, and one of each member's flags. Older folders have neither, and open as before. The member's is filled in when
it first runs, and the token's when a founder next leads a change. A newcomer with a wrong token, which used to be ignored, now waits. So does an emptied member under a new name.
See also [B118](b118-upgrade-lost-disk.md).

**Test.** `TestANewcomerIgnoresAClusterThatStillListsItsAddress`, `TestAnEmptyMemberIgnoresAClusterWithAnotherToken` and
`TestExistingDoesNotTakeAnotherClustersFolder`. `TestAnAddedMembersFlagsStillWorkWhenAllThatTheyNameAreGone` holds what had to be kept.

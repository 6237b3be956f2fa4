# B1910: an emptied member passed for a lone container, and founded a second cluster

These three fixes were later replaced by `init` for every lone container: see [B2301](b2301-emptied-minority-founds.md).

**Found by** an independent, model-labelled reading of the fix of [B1534](b1534-founders-that-etcd-starts.md). No release had it.

**How it showed.** Three real members listened for peers on `0.0.0.0`, and for clients on loopback. One dropped its `initial-*` flags, as the manual allows, and was then emptied.
dd9a6d4a rejoined. The new program founded a cluster of its own within a second, and acknowledged writes at revision 2 for as long as it ran.
The other two called it all the while. It refused them, since its flags gave another cluster's ID.

**Cause.** Only a real address for clients told such a member from a lone container, and the only other guard was a warning.

**Fix.** There are three parts, since no one of them covers every set of flags.

| Part | What it closes |
|---|---|
| A member that has a name, and none of `--initial-cluster`, `--initial-advertise-peer-urls` and `--initial-cluster-state`, needs `init` as before | Dropped flags, even if it is cut off. |
| An empty lone container first listens for 3.25 s. If a cluster calls, it does not found | Any flags, unless it is also cut off. |
| A member with a lone container's flags, and members on other machines, exits instead of serving | The rest: such flags cannot stay in use until the disk is lost. |

**Cost.** A lone container's first start takes 3.25 s longer. One with `--name` needs `--initial-cluster-state new` too, or `init`.

**What remains.** A member must have exactly a lone container's flags, lose its disk and its machine's record, and be cut off. That must also be its first start with this program or those flags,
or the first since its cluster grew through another member on its own machine. The same holds if such a start was called, but was killed before it had caught up.
Only `init` for every lone container would close that, which is what B1534 gave up.

**Tests.** `node.TestAMemberThatHasDroppedItsInitialFlagsIsNoLoneContainer`, `steadyhand.TestAnEmptiedMemberWithALoneContainersFlagsFoundsNothingOnceCalled` and `steadyhand.TestALoneContainerFoundsButGrowsOnlyOnceItWouldNotFoundAgain`.

# B1534: a lone container waited for `init`, and two or four founders exited

The exception for a lone container was later withdrawn, with its tests: see [B2301](b2301-emptied-minority-founds.md).

**How it showed.** One member that listens for peers on `0.0.0.0` and advertises nothing, as in Cilium's tests, never served. Hydra's clusters of two or four were refused.

**Cause.** Both were on purpose. [B5](b05-second-founding.md) counted a listener beyond loopback as a sign that the member may have been joined, since `member update` can move it. An even size was refused only because it is wasteful.

**Fix.** Any number up to seven may found. They wait for each other as three do, and a cluster could already have those sizes.

A sole member needs `init` only if its flags *advertise* an address for other machines. `0.0.0.0` is none. Two rules keep B5 closed:

- A member that would found again by its flags, and listens beyond loopback, refuses to add a member on another machine, or to move one there. The message asks for `--initial-cluster-state existing` or a real address. Either makes it wait once it is emptied.
- etcd's guide lets a member drop its `initial-*` flags, which makes one of five look like a lone container. So without those flags, a real address for *clients* counts too.

**What remains.** A member's flags can be exactly a lone container's, if they advertise no real address at all, and the cluster grew under other flags, under an older program, or through another member.
Emptied, with its machine's record gone too, it cannot be told from a first start. At first it only warned of that, which [B1910](b1910-emptied-member-founds.md) mends.

| Option | Why not |
|---|---|
| Found only if `--initial-cluster-state new` is spelled out | Most lone containers leave it out. |
| Refuse every new member at such a founder | A trial with three members on one machine would break, and is no worse than a cluster on loopback. |

**Tests.** `node.TestWhichSoleMembersNeedInit`, `steadyhand.TestALoneContainerFoundsButGrowsOnlyOnceItWouldNotFoundAgain` and `steadyhand.TestEverySizeWorksAndSurvivesAMinority`.

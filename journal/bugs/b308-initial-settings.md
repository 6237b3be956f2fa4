# B308: a member refused its own folder when its initial settings changed

**How it showed.** kubeadm rewrites a joined member's `--initial-cluster` at an upgrade, k3s drops the `initial-*` settings, and charts give a
re-added pod `new` again. etcd ignores them all once it has data. Steadyhand exited, saying that the folder was another cluster's.

**Cause.** The flags were the only evidence against a foreign folder ([B6](b06-other-cluster.md)), and changed flags look just like one.

**Fix.** The folder says who its replica is. If the flags would found another cluster, the replica asks the members that they name which cluster they are of.
It refuses the folder only if they list its address in another one. It asks before it opens the folder, which a refusal so leaves untouched, and again whenever another cluster calls.
Settings that do not even parse get a warning. A founder's identity file keeps its first settings, since a restored folder has no roster until its first election.

This one question replaced three mechanisms: comparing the stored roster with the flags, waiting 5 s for a caller to overrule that, and counting calls from restored members.

| Considered | Why not |
|---|---|
| Keep refusing a changed token | It is an `initial-*` setting, and templates change it. |
| Listen for calls before starting | Every joined member would wait at every start, and no wait is long enough. A question ends with its answer. |
| Refuse when any named peer is of another cluster | Flags outlive members, whose addresses are used again. So the peer must also list this replica. |
| Count a peer that has yet to found its cluster | After a change of token, one emptied founder would stop all the intact ones. |

**Cost.** A start waits up to 2 s if most of the named members are silent. While all of them are down, a foreign folder runs as a member of its own cluster, as in etcd.
Its roster does not record such flags, or that cluster would claim the replica again after the folder was emptied.
`TestAFolderInUseOrOfAnotherIsRefused` no longer expects a changed token alone to be refused.

**Tests.** `TestInitialSettingsDoNotStopAMemberThatHasData`, `TestRestoredFoldersNeedNoInitialSettings`, `TestAFoundersFlagsCanBeCorrectedUntilItHasData`,
`TestAnotherClustersFolderIsRefusedOnceThePeersAnswer` and `TestOnlyThePeersCanRefuteAFolder`.

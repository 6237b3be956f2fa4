# B370: a cluster that grew before the upgrade did not stop a fork

**How it showed.** On real processes, a cluster grew from one member under `e153f93` and was upgraded. The founder then went on alone from a disk of before the growth.
The majority lost nothing. But the founder served its own writes again when it was restarted while cut off. If it had added and removed learners
until its roster's version was the higher, it never stopped at all, though the others called it.

**Cause.** [A fork stops](b299-old-founder.md) when a roster's lineage conflicts with its own, and a greeting carries nothing else.
A roster that an older program made has no marks and no commit index, so it conflicts with no fork. That lasted until the next change of members.

**Fix.** A leader logs such a roster once more, unchanged but for its version and lineage. That has the mark of the election after the upgrade.
Judging by the message's lineage was not built, since a greeting has none.

Test: `steadyhand.TestAnUpgradedClustersRosterShowsAFork`, which fails without the fix. Both stagings on real processes now end with the founder stopped for good.

# B1504 and B1507: two histories under one cluster ID

**How they showed,** on real processes.

- B1504: three founders lost their disks and records, as pods on new volumes do. A put with no credential then got revision 2, after 21, under the same cluster ID.
- B1507: two machines were put back from the same images twice, with an `accept-risk` each time. Each draws its term at random, so the second was lower half of the time.
  Patroni remembers the highest term under each ID, took every member for stale, and left PostgreSQL with no primary. Two restores with one token had the same fault.

**Cause.** The ID was a hash of the founders' flags, so it named a set of machines. etcd's clients take it to name a history.

## Options

| Option | Verdict |
|---|---|
| Require `init` of every founder | It would break every tool that starts etcd. |
| Draw the term from the clock, as the revision is | It rests on a clock, and does nothing for B1504. Without a clock, two recoveries from the same disks look alike, so no rule can order their terms. |
| Make the ID random everywhere: in folders, peers' greetings and the native protocol | Founders must find each other, and an emptied member its cluster, before any history exists. Older clients and relays also follow an accepted risk at once only under the same ID. |
| **Give etcd's headers the history's ID** | Chosen. The lineage already has a random name for each founding and restore, and a random term for each accepted risk. |

Steadyhand's own clients already told histories apart by that lineage, so only etcd's headers change. One flag in the lineage says that they do. The first leader sets it if every founder runs version 4,
and the store sets it at an accepted risk from that version on. So an existing cluster keeps its ID, and no program that would drop the flag ever holds it.

The ID and the term must change together. A candidate has the new era's term before it knows the new history, and the election may yet come to nothing. So it reports the ID 0 until then.
A replica that forwards calls while it copies takes the ID from its leader.

**Cost.** A cluster has two numbers, and logs show the other one. A relay or a Go client of the last release puts the flags' ID in its headers.

## The chart founds once

The chart's pods could found a cluster until an operator upgraded the release with `founded=true`, a step that was easy to forget.

| Option | Verdict |
|---|---|
| `new` at the install, and `existing` at any upgrade | A release that is never upgraded stays open, and one with a mistyped image can never be founded. |
| A hook that runs `init` on each volume | It would bind each volume to a node before the replicas' spreading rules apply. |
| A ConfigMap that allows founding, which a later hook deletes | It takes two manifests with one name, which tools that apply `helm template`'s output may merge or refuse. |
| **A hook waits until the cluster serves, and the next makes a ConfigMap that says `existing`** | Chosen. Each container reads it as it starts, so no pod is replaced. A later upgrade puts the flag in the pods themselves. |

The hook runs `steadyhand wait`, because `status` needs a user, and an install over old volumes may have authentication on.
`packaging.TestTheInstallEndsTheFoundingOnceTheClusterServes` runs the hook's container under runc, and then empties every volume.

Helm's part takes an API server, and has no automatic test. It was tried on kube-apiserver 1.34.3, with the Job marked complete by hand: an install that timed out, the upgrade that finished it,
a later upgrade, a second install after an uninstall, and an upgrade from the last release's chart. Each left the ConfigMap and the flag as intended. No kubelet ran.

## What it cannot do

- Founders that are all empty and have no records are a first start, so they found a cluster with no users. `--initial-cluster-state existing` prevents that.
- If every member's disk goes back and no record is left, the term goes back under one ID. That run looks the same as a power cut at the time of the copies, after which the ID must stay.
- Until an upgrade is finalized, an `accept-risk` keeps the ID, as the last release does.

**Tests.** `steadyhand.TestASecondFoundingHasAnotherClusterID`, `steadyhand.TestEachAcceptedRiskHasAnotherClusterID` and `steadyhand.TestAnUpgradedClusterKeepsItsIDUntilARiskIsAccepted` fail without the fix.
The last rolls from the real last release and back. Each compares the answers and events of every replica and a relay, for both clients.

## An independent attempt to break it

Nothing was found. On real processes, both clients wrote, watched and asked for the status at two replicas and a relay, through a founding, a lost disk, an `accept-risk` and a second founding whose members started a second apart.
Each saw one ID for each history, never 0, and never a lower term under one ID. The relay, and the writes and watches of Steadyhand's client, did not follow the second founding within 8 s. They take it for a stranger.

Clusters with one or two founders of `dd9a6d4a` kept one ID through a roll forward and back. That program was refused by a cluster of new founders, which is finalized from the start.
In 600 simulated foundings, one or all members were killed or lost power within 12 ms of the first election, and one stayed away for 3 s. All ended at version 4, with an ID of their own. The chart was only read.

# A check of new histories, founding and locks

An attempt to break the fixes of [B254](bugs/b254-second-restore.md), [B303](bugs/b303-stranger-accepts-risk.md), [B330](bugs/b330-copy-keeps-deleted-key.md), [B5](bugs/b05-second-founding.md),
[B308](bugs/b308-initial-settings.md), [B250](bugs/b250-mutex-adopts-key.md) and [B300](bugs/b300-observe-skips.md). All but B330's check ran on real processes, each with an address of its own on one machine.

| Promise | Check | Result |
|---|---|---|
| No revision is reused, and old watches end | 16 writers, 8 watches and 4 leases, of etcd's Go client and this module's, direct and through a relay. Two restores of one file, `accept-risk` on two old disks, and one beside a replica that stayed up. Two runs. | Held. 184,875 puts, with no revision repeated or out of order. Every watch ended with an error at each of the four changes. No lease was lost. |
| The same, with the former guide's bump | Three restores in a row | **Broken:** [B362](bugs/b362-bump-by-the-clock.md), fixed. |
| Large revisions work everywhere | JSON, the metric, reads, hashes and compactions around the jump; a backup of a cluster that had jumped twice, restored with five sets of flags; the conformance scripts for Node and Python | Held. |
| `accept-risk` needs a present member's folder, and a yes | An absent member's folder, one that does not exist, the second endpoint's, the answer "no", and a start with a proof left behind | Held. |
| An emptied sole founder does not found again | One that was restored, grown, emptied and cut off; one with only its identity file, started three times or under another token; `init` on a used folder; a folder of `e153f93` | Held. |
| Another's folder is refused | Another member's, with changed flags. Another cluster's with one witness up, with the witnesses waiting, and with all starting at once. | Held, but see below. |
| A failed Lock or Campaign takes nothing from a Mutex or Election | Six clients that go from the service to the package with one lease, at three replicas and a relay. Two runs of 75 s, with 95 pauses, cuts, kills, stops and wipes. | Held. 4,491 turns, with no second holder and no key lost. `e153f93` had 315 second holders in 2,976 turns. |
| A call that gives up leaves the line | After a refused Proclaim, after a restore, and after the upgrade | **Broken:** [B360](bugs/b360-proclaim-strands-key.md), fixed. For the upgrade, see below. |
| Observe gives every value, or an error | Four observers in those runs, compared with the leaders that a watch of the line implies. Two across `accept-risk`. | Held. No gap in 28,081 values. `e153f93` had 241 in 16,179. |
| A keys-only range gives leases | Alone and in a transaction, after a restore | Held. |
| A copy ends with the donor's state | 20,000 fresh cases of `store.TestTransferEndsWithTheExportersState` | Held. Reading found [B361](bugs/b361-withdrawable-unhashed.md), fixed. |

**Limits that showed, and that the docs now state.**

- A key that waited across the upgrade is not withdrawn when its retry gives up, since nothing tells it from a Mutex's. It stays until its lease ends.
- A sole member's folder goes on serving its own cluster when its flags name it as one of three founders, and the other two are empty. `status` reports two clusters.
  To refuse it would also stop a sole member whose operator tries to grow it by editing the flags.
- A bump of 1,000,000,000 on a cluster that has just jumped puts it 17 minutes ahead of the clock. A restore without a bump in that time begins lower.

**Changed tests.** Each test that those fixes changed was compared with its old form. Where one is looser, the promise changed: a bump is a least jump, and a changed token alone refuses no folder.
`TestARestoredMajorityGoesOnBesideAKeptFolder` still checks that another cluster's folder is left as it was.

**Not tried.** Wrong clocks on real processes, TLS and users in these runs, receipts at large revisions, the console in a browser, Kubernetes across a jump, and B330 on real processes.

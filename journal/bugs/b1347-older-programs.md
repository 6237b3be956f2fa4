# B1347 to B1349: running beside an older program

## The problem

`cae2f07e` counts a moved member's first process, so a cluster with one such member could have two majorities and lose writes (B1347).
[Two fixes](b1121-second-run-gaps.md#beside-the-last-release) narrowed that, and the second caused B1348. B1349 was a needless wait beside the same program.
Nothing in a newer program can change what an older one counts. So the only fix for the whole kind is never to be in a cluster with one.

## What was done

1. **The program's range of cluster versions begins at 3.** Greetings already need ranges that overlap, and `cae2f07e` checks that too. This took one constant.
2. **Below version 3, it hears no older program at all.** The first step is not enough, since `dd9a6d4a` connects to both. In an unfinalized cluster it
   would be a bridge, even for single messages, by way of a detour. `members.CheckPeer` is the rule. The check before a start uses it, so that the folder
   is left as it was. So does the replica for each message, since that check passes when the peers are out of reach.
3. **Below version 3, no restarted process votes by its record.** So a stopped cluster waits for every member, and holds a unanimous election, whose rejoin marks
   outrank all earlier ones. Its leader then logs version 3 unasked. That is safe for every member, since no program that lacks version 3 can connect.

The founders' roster names no version either, but it is not *behind*: it has no earlier voters whose marks could be missing. Founders of both programs may mix.

## Options that lost

| Option | Why not |
|---|---|
| Refuse in the greeting, by the roster that it carries | A `dd9a6d4a` with an empty disk shows no roster yet. It would stay connected after it had learnt of the old one. |
| Only drop the older program's messages, and wait | The operator would see "cannot be reached" for a member that is plainly up. Ending gives the reason and both remedies. |
| Move a stopped cluster straight to version 4 | It would take away the way back to `dd9a6d4a`, for no gain. |
| Keep the rules of version 2, for unfinalized clusters of `dd9a6d4a` alone | No replica can know that no `cae2f07e` is left behind a partition. |

## What went

- The stand-in for a missing progress mark (B1346's fix), and the marks that were made from a mark for everyone.
- The rejoin marks that came with each piece of a catch-up, and the test of whether a replica had seen the voters chosen. From version 3 the roster has those marks.
- The exceptions for a candidate that names no newcomers, and for a leader that shows no progress mark.
- The relay's allowance for a replica that does not say how much room it wants, the detour's for a peer that answers no probes, the client's for a replica that
  knows no tunnel, and the dismissal of etcd's clients amid a roll. The last would have run in every later upgrade too.

A stored mark that names no run is still read, since records and rosters of `cae2f07e` can hold one.

## Tests

- `peer.TestAGreetingNeedsARangeThatOverlaps` has both older programs' ranges.
- `steadyhand.TestAnUnfinalizedClusterRollsOnlyOnceItIsFinalized` runs the real `dd9a6d4a` on recorded folders of version 2, and meets both refusals.
- `steadyhand.TestAnUnfinalizedClusterThatIsStoppedWaitsForEveryMemberAndMovesOn` failed before step 3: two of three served.
- `steadyhand.TestWhatAnOlderProgramStoredOpensWhole` takes the folders of all five releases through the full stop.

## An independent attempt to break it

The real `cae2f07e` founded clusters of three, which took writes. Nothing was lost, and no case was left stuck.

| Tried | Result |
|---|---|
| This program beside two of `cae2f07e`, or one of those and one of `dd9a6d4a` | It refuses, and the old program starts again on its folder. |
| The same while both peers are frozen | It waits. Its `status` then says only that they "cannot be reached". |
| A full stop that is given up with two of three started | `cae2f07e` serves again. |
| A full stop, and then back | `cae2f07e` is refused, and `dd9a6d4a` serves. |
| A full stop with one folder emptied; with one member away, and `accept-risk` or `--trust-disk` | It reaches version 3, and the third member joins later. |
| A learner that is left running | One of `cae2f07e` is shut out. One of `dd9a6d4a` makes every new replica exit, naming it. A stopped learner is not awaited. |
| A kill of all three at their election, or at random in their first second, eight times | Six went on, two of them wholly on `dd9a6d4a`. In the other two, one member was put back to `dd9a6d4a` while still at version 2, and the others refused it, as they should. |

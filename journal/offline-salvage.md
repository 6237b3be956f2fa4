# An offline salvage in place of `--skip-command`

**Problem.** A skip was each replica's own flag, yet it changed the replicated state. Each fix added a word or a check: B16, B38, B146, B239, B253, B273, B279, B296.
[B292](bugs/b292-changed-words-lose-writes.md) and [B293](bugs/b293-lagging-replica-lacks-word.md) still lost a write and answered wrongly, on real processes.

| Option | Verdict |
|---|---|
| More checks on the flag | Not built. A wider check refused good logs (B292), or let one leader stop everyone (B296). |
| Log the skip as a command | Not built. The replicas die before they can commit it. |
| Decide once, offline, and restore | Chosen. Replicas cannot disagree, and the restore's new history ends old watches and tokens. It costs a restore. |

**The log.** It is the best of a majority's, as in an election, and all of it is replayed, since the commit index reaches the disk late.
The majority must hold in each roster from the last known commit on. A damaged folder may supply the log, but does not count.

**Revisions.** Leaders log their revision with each entry. The command is supposed to have taken one, and the replay starts again if the next logged revision says otherwise.
That replaces the operator's `:revision`. Where the replay falls behind, it uses up the difference, which replaces `:advance`.

**The list.** Results are not logged, and the first run cannot be repeated, since it kills. So keys are tainted forward from the command.
`salvage.TestEveryKeyThatDiffersFromTheFirstRunIsListed` compares 2,000 random logs with their first runs. Of 41,460 keys, 1,647 differed and 9,041 were listed, those among them.

**The first version spread the loss.** A swap that now failed took no revision, which shifted the writes up to the next logged one, and the swaps of those keys then failed too.
In `TestASwapThatNowFailsTakesNoOtherKeysSwapsWithIt` an unrelated key kept 2 of its 48 swaps. They were listed, but lost. Now such a write is supposed to have taken a revision too, and the key keeps all 48.
In the random logs, which are short, 1,710 keys differed before. A guess that overshoots costs a pass, so after 16 of them no more is guessed, and the loss may spread again, listed.

**Old folders.** Skips that were made stay in the state, since its hash covers them. A folder of format 5 or less is read through once before anything is applied,
and refused if a leader logged a skip that the checkpoint does not cover. `db2dd87` logged none, so its skips cannot be seen. Nor can that of a replica which logged nothing after the repair:
it runs the command, and dies or is stopped by the comparison of hashes. `e153f93` itself wrote the two folders in the tests.

**A wrong guess.** The test first expected a retry of the command to be told that it was skipped. It is refused sooner, as is any identity from before a restore.

# B740: a canary that could not join claimed an empty folder

**Problem.** A member of three `e153f93` was wiped and given this program, while one peer was frozen. One objection is too few to stop a start, so it made a log and an identity
file, and waited. `e153f93` then refused the folder: "has format 6". Nothing was lost, but a program that cannot join is to change nothing.

**Options.**

| | |
|---|---|
| Exit at the first objection | Not built. It does nothing while all the peers are down, and one forgotten member would stop the rest. |
| Spare every new folder until its first write | Not built. `init` exists to write one, a sole member has nobody to join, and a newcomer has already been called by a program that it can work with. |
| Spare only that of one of several founders (chosen) | It is the mechanism that spares damaged and older folders. A founder's folder without a vote already counted as empty if the flags changed. |

The cost: such a founder learns that its disk is full at its first write, and not at its start.

**Test.** `steadyhand.TestACanaryThatCannotJoinLeavesAnEmptyFolderEmpty` fails without the fix. With real `e153f93` peers, that program now comes back.
The simulator makes its folders at once. With `LeaveEmpty` set there for one run, 100 fresh seeds of each of its seven kinds passed.

# B2431: three voters became five while one of them was away

**Found by** looking for the mistake of [B2302](b2302-old-founder-answers.md) elsewhere. The simulator already had the story, but only with a call or new flags to stop it.

**How it shows.** Of three founders, one is down while two members are added. The other two then reboot on old disks, which is a minority of five. With the third, whose intact disk knows of no growth, they elect a leader and serve the past.

**Cause.** The first promotion reaches two of the three, which is enough against the one lost disk that four voters tolerate. Five tolerate two.

**Fix.** A promotion that lets the cluster tolerate one more fault waits until every voter has the present roster. An addition that would lead to it is refused, and names the voter. Swaps have their own rule for this.

**Cost.** A cluster with an even number of voters must remove a dead one before it adds another.

**Test.** `sim.TestThreeDoNotBecomeFiveWhileOneOfThemIsAway`.

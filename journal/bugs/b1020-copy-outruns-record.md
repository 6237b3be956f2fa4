# B1020: a process that ended just after a copy of state lost the use of its record

**Found by** `sim.TestSeedsWithRestarts`, in 1 seed of 2,500. An independent test of replication had named it as a lead.

**How it showed.** Two of three, which had only restarted, waited for the third.

**Cause.** A copy's checkpoint is stored before the log follows it, and only the log's writes told the record how far the disk might be. The next run took the disk for one that had been used on another machine.

**Fix.** The record notes the donor's last committed term before a piece of state is taken.

**Cost.** None.

**Test.** `sim.TestAProcessThatEndsBetweenACopyAndItsLogStillResumes`, which fails without the fix.

**An independent attempt to break it** had only the copies of its random runs, and found nothing, here or for B372.

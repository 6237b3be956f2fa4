# B44: with peer TLS a newcomer never joins, or never stops

**Found by** an independent test of the limits that the documents admit.

**How it showed.** With two `--listen-peer-urls` a newcomer had not joined after 45 s. One that nobody called ignored SIGTERM. Each idle connection cost a join 10 s.

**Cause.** A newcomer took one caller at a time, from each listener in turn, and a TLS listener hid the deadline that should have ended each turn.

**Fix.** It accepts as a running replica does: on every listener, with a goroutine for each caller, until its context ends.

**Cost.** None.

**Test.** `TestANewcomerJoinsOverTLSWithTwoListenersAndIdleCallers` and `TestANewcomerThatNobodyCallsIsAliveAndStops`.

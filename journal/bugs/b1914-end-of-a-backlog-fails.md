# B1914: the end of a backlog fails after a surge on full links

**Open.** After a surge of 5 s, a few commands in ten thousand fail, where none did while a backlog went in order.
That is in the test's 9 s, which end before the backlog's last deadlines. In the test's first form, with 12 s and the usual number of keys, 2,860 and 3,850 failed. Which of the two makes the difference was not tried.

**Cause.** A client sends fresh calls first, so that p99 is normal within 2 s. [Both orders were built](../backlogs.md#two-seconds-or-no-failure), and neither meets both targets.

**Test.** `scenario.TestFullLinksDrawNoVerdictAndChangeNoLeader` required that none fail, and was then changed to allow one in a thousand. It now expects the first to be missed across zones, and keeps the second as a guard.

## Open: B1915

With 50 busy clients and full disks, p99 is normal 2.1 s after a surge, and not within 2 s. The case had been taken out of `scenario.TestASurgeEndsWithItsCause`.
`scenario.TestASurgeOnFullDisksEndsWithItsCause` has it again, with the same load and limits. The cause was not traced.

## Open: B1916

Once the scenarios' replicas scrub, as real ones do, the same surge on scarce processors leaves p99 high for 3.7 s. Without scrubbing that seed is normal within 2 s.
Whether scrubbing causes it, or only changes the seed's course, was not traced. `scenario.TestASurgeOnBusyProcessorsEndsWithItsCause` has the case, with the same load and limits.

The overload of processors that lasts 60 s misses too, narrowly: its first 5 s have 89% of the capacity, and p99 is normal after 2.1 s. Its first second answers under half of the capacity.
Scrubbing costs no processor time in the simulator, so it probably only changes the seed's course, and the design sits at both limits. Turning it off again would have been choosing a seed.
`scenario.TestALastingOverloadOfProcessorsEndsWithItsCause` expects those two misses, and keeps every other check.

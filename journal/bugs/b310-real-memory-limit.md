# B310: the default budget missed the real limit

**How it showed.** In a cgroup of 700 MiB whose path has colons, as containerd's do, the budget came from the machine's memory, and the replica was killed as it filled.

**Cause.** The library's error was taken to mean no limit. It did not read `memory.high`, and a budget under 512 MiB was rounded up in silence.
The CPU quota had its own reader, which guessed where cgroups are mounted, and so missed a group below a container's own.

**Fix.** One package, `cgroup`, finds both through the mount table, and the library is gone. Its newer releases were not tried, since the CPU quota needs the same search anyway.

**Small limits.** Refusing everything under 512 MiB would stop small containers that work today. So the budget follows the limit down to 192 MiB, with a warning:
160 MiB of the plan does not shrink, and 64 MiB of that is kept results, which must be equal on all replicas. Filled with values of 100 KB by eight writers, under a simulated limit,
a replica peaked at 110 MiB of 192, and at 169 MiB of 384.

**Left.** The limit is read once. A namespace of cgroup v2 hides its ancestors, and nothing shows that it does.

**Tests.** `cgroup.TestLimits`, `budget.TestTheBudgetFollowsTheLimitAndSaysWhenItCannot`.

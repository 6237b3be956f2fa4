# Quick CI

**Problem.** At `dd9a6d4a`, `.ci/run` took 2,404 s on 32 cores. The stages that use real time ran one after another, and mostly slept.

**Chosen.** `scripts/runtests` runs them side by side, in network namespaces, while the stages that only compute take the idle cycles.

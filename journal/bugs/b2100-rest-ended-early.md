# B2100: a poller's rest could end at once

**How it showed.** `epoll.TestARestingSetIsWokenByItsTimerAndThenBySockets` failed in CI: a rest of 30 ms ended after 0.1 ms. On a busy machine it failed 12 runs of 3,200.

**Cause.** A set can read a socket before the runtime's poller has told it of that socket. The runtime keeps that wake-up, and delivers it when the set next waits.
The set took any wake-up during a rest for the timer's. The cost was one round that gathered less input, and no answer was affected.

**Fix.** The set ignores a wake-up that comes before the rest's end. That reads the clock, where reading the timer would have been one more system call in each round.
The unchanged test then passed 3,200 runs of 3,200, side by side with the old program's.

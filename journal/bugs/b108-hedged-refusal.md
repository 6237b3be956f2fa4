# B108: through a relay, a bad token could come back as a timeout

**Found by** the project's own `TestARelayRefusesStrangersToo`, which failed once on a busy machine.

**How it showed.** A write with a credential that the cluster refused got "request timed out, possibly due to connection lost". etcd's clients log in again on the refusal, but not on that.

**Cause.** The relay had hedged the write. It ended the call at the first refusal, and with the other copy still out could not say that nothing had run.

**Fix.** It waits for the other copies, as for [B9](b09-hedge-drops-result.md), and passes on the refusal if all agree.

**Cost.** Such a refusal waits for the slower of two replicas.

**Test.** Two cases of `relay.TestOneCopysErrorDoesNotSpeakForAnother`.

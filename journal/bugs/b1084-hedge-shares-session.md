# B1084: an unnamed put failed because its identity was another user's

**Found by** an independent test of permissions.

**How it showed.** A follower missed `auth enable`, and two users with certificates each made a put there. One got `Aborted`, though it had named nothing.

**Cause.** A replica lends a write an identity, so that it can send its peers a second copy. With authentication off in its own state, it lent all callers one session. And once there were two copies, it passed on a refusal of that identity.

**Fix.** Callers who are not known as users get a session for each credential. If both copies are refused for their identity, and each is known not to have run, the write is submitted again without it.
If one is not known so, the outcome is unknown.

**Cost.** With authentication off, a replica opens a session for each certificate's name that writes there, as a relay does.

**Test.** `forward.TestCallersShareNoSessionThoughAuthenticationSeemsOff` and `forward.TestAHedgedWriteLosesItsIdentityOnlyIfNeitherCopyRan`.

# B285: through a relay, a write that was refused for its token could be applied, or applied twice

**Found by** an independent test of tokens.

**How it showed.** Writers put unique keys through relays while authentication was turned off and on, and replicas were paused. In 6 of 9 runs of about 37,000 puts, some got "invalid auth token" though their keys existed.
A client with a password logged in and repeated such a put, so one call wrote twice.

**Cause.** A door answered a call with the result of any copy, from whichever door. A voter that resumed forwarded its own copy, then applied the hedge's older refusal, and gave that as final.
The relay had two refusals, and passed one on. But the refusal of a token is not kept in the session, so the voter's own copy ran if authentication was off by then.
A door did the same with the refusal of a session as another user's, after which our client writes again under a new identity.

**Fix.** A door that has forwarded a write takes no such refusal, nor `api.ErrForgotten`, from another door's copy. It waits for its own. The leader often leaves that one out as a duplicate, and the door then sends it again.
That no longer makes the outcome unknown, since a copy that is missing from its logged batch cannot run. So the clean refusals of [B108](b108-hedged-refusal.md) remain. Eight runs of the same test showed no wrong answer.

Refusals for permission, quota and cost are kept in the session, so they hold for every copy. A replica that refuses a write for its size or for load forwards nothing, and the relay and our client already wait for the other copies, or call the outcome unknown.

**Limits.** Every voter must have the fix.

**Cost.** A hedged write that is refused in this way may take one more round through the log. A hedged change of membership with a bad token may end with an unknown outcome, and not the refusal.

**Test.** `replica.TestAnotherDoorsRefusalDoesNotSpeakForACopyOnItsWay`, which fails without the fix.

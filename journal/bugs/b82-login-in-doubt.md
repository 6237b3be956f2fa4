# B82: A login through a relay was treated as a write in doubt

**Found by** an independent test of the known issues.

**How it showed.** With users on, a restart of all replicas ended 8 of 20 watches of etcd's Go client with "request timed out, possibly due to connection lost".

**Cause.** The stream ended ([B68](b68-moving-streams.md)), the client logged in again, and that call's link was lost. The relay reported an unknown outcome, which the client takes as final.

**Fix.** A call that changes nothing gets its refusal as it is. Reads had the same fault.

**Cost.** None.

**Test.** `relay.TestALoginOrAReadOnALostLinkIsRefusedAndNotInDoubt`.

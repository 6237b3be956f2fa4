# B98: A relay's own pause ended all its watches

**Found by** an independent test of the clients.

**How it showed.** After a relay was stopped for 3 s its watches ended as `Unavailable`, though every connection was intact.

**Cause.** The loop ran before the readers, found every link silent, and ended each feed for want of a link.

**Fix.** Time that the loop has lost does not count as silence. A feed stays where it is unless there is a better link, and waits if there is none.

**Cost.** A relay that is starved of CPU notices a silent replica later.

**Test.** `relay.TestARelaysOwnPauseIsNoVotersSilence`, and `relay.TestStreamsAndWaitersOutliveTheirVoters` with one voter.

# B955: the documents contradicted each other

**Found by** an independent listing of the promises.

**How it showed.** In eleven places one page promised what another denied: on failed calls, lone endpoints, copies, restarts, a crowd's expiry, `/livez`, reproducible images, older programs, watchers, `ErrSkipped` and clocks.
The README also said that no open bug lost a write.

**Cause.** A limit that was found later was written down only where it was found.

**Fix.** Each promise now points to its limit or its open bug. None was made weaker. The README names every open bug.

**Test.** `TestTheKnownIssuesAreThoseWhoseTestsAreExpectedToFail` holds the README to that. Nothing tests the prose.

# B318: a verdict's evidence contradicted it

**How it showed.** "Slow: replies take 6.6 ms against 18 ms on its peers".

**Cause.** The first figure was a silence, kept from when it happened. The second was a round trip, replaced at every step.

**Fix.** Both are silences, from the same moment, and the line says so. Figures that round to the same text get more digits. The line on replacing a leader no longer sets
a short silence against a longer usual pause. No verdict changes.

**Test.** `health.TestEvidenceNeverShowsTheAccusedAsQuickerThanItsPeers`.

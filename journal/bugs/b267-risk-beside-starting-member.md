# B267: `accept-risk` went on without a member that was still reading its folder

**Found by** following a lead from an independent test of recovery.

**How it showed.** Of three members, one was behind and one was empty. The third had the only copy of a put, and was running, but slow to load its folder.
`accept-risk` went on without it, although it was among the endpoints and had answered, and the put was lost. A few seconds of waiting would have lost nothing.

**Cause.** A replica talks to its peers only once its folder is loaded, so to them it was missing. The command took the word of the first replica that agreed.

**Fix.** The command first asks the endpoints, and every voter at its advertised client URLs. It refuses if a voter says that it is starting. To go on without that one, stop it.

**Cost.** The command takes up to `--timeout` longer if a missing member's address does not answer.

**Limits.** At first [only the command checked](b1021-gaps-in-accept-risk.md). A member that it cannot reach, or that starts after the check, counts as missing.

**Test.** `steadyhand.TestAcceptRiskDoesNotGoOnWithoutAMemberThatIsStarting`, which fails without the fix.

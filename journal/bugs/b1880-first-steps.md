# B1880 and B1881: small things that a new user met

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| B1880 | `serve` on port 0 never said which port it got, and advertised port 0. | Replicas and relays log every listener's address. An advertised client URL that is also listened on gets the real port. | `steadyhand.TestAReplicaOnPortZeroLogsAndAdvertisesItsPort` |
| B1881 | 139 of 447 relative links in a release's archive were dead, nearly all into the journal. | `scripts/unlink` turns a link to a missing file into its text and its path in the source. Shipping the journal would only have moved the problem, since that links to the code. | `unlink.TestOnlyLinksToMissingFilesBecomeText` |

`member add --help` had shown `--learner member promote`, since pflag takes words in back quotes for the name of a value. That text had been rewritten already.
`steadyhand.TestNoFlagsHelpMakesAValueOfACommand` now checks every flag.

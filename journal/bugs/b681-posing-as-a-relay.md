# B681: any user could pose as a relay

**Found by** [reading the code](../fleet-check.md). A replica listed any connection that sent a relay's report, once it had carried a valid token. So a user with no permission could make `status` fail,
fill the list, or decide whether a starved relay sheds.

**Fix.** With authentication on, a report counts only from a connection that `--relay-cert-cn` or `--relay-networks` names. Any other relay is still served, and the replica logs one warning that names those flags.

To list the others as unverified would still let a user write into the operator's screen. To require several users' tokens would stop only those who have one account. Neither was built.

**Cost.** A cluster with authentication must name its relays to have them judged. It had to already, for their clients to get a share each.

**Test.** `native.TestWithAuthenticationOnAUserCannotPoseAsARelay`, which fails without the fix.

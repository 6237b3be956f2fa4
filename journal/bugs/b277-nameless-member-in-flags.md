# B277: a member that had never started kept the next from starting

**Found by** an independent test of the operator's tools.

**How it showed.** Two members were added with `etcdctl` before either started. It printed `=http://...` for the first in the second's `--initial-cluster`, and `serve` refused that as "not name=URL".

**Cause.** A member has no name until it starts. `steadyhand member add` leaves such members out of the flags, but `etcdctl` does not.

**Fix.** With `--initial-cluster-state existing`, an entry with no name is passed over. The second member then joined.

**Test.** `node.TestANewcomersFlagsMayListAMemberThatHasNoNameYet` fails without the fix.

# B37: a moved member never returns from a lost disk

**Found by** an independent test of the operator's tools.

**How it showed.** A founder that had been moved with `member update`, and kept its flags, lost its disk. It waited to be called for good,
though the members were calling it. Meanwhile `/livez` did not answer.

**Cause.** A greeting was matched only against the address in `--initial-cluster`. Nothing served the client ports until one matched.

**Fix.** A member also knows itself by its founder's ID, by its name and the digest of its flags ([B6](b06-other-cluster.md)), and by the addresses on which it listens.
While it waits it answers probes, metrics and `status`, and refuses calls.

**Cost.** None, but that the ports close for a moment once it knows who it is.

**Test.** `TestAMovedMemberReturnsFromALostDisk` and `TestANewcomerThatNobodyCallsIsAliveAndStops`.

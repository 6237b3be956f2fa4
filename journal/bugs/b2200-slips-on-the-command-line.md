# B2200 to B2202: slips on the command line passed for commands, or were answered obscurely

[A newcomer's walk](../newcomers-walk.md) found these by typing bad input. None affected stored data or a client's answer.

## B2200: an empty argument cleared the leader's zone

**How it showed.** `steadyhand member leader-zone "$ZONE"`, with the variable unset, removed the cluster's setting and exited with 0. No release had it.

**Cause.** The request spells "no zone" as the empty name, and the command passed its argument on.

**Fix.** The command refuses an empty zone before it connects, and points to `--none`. The other arguments of `member` and `quota` already refused an empty name.
An empty prefix still means every key to `archive get`, as it does to `etcdctl get --prefix`, since there is no other way to say that.

**Test.** `steadyhand.TestAnEmptyArgumentDoesNotClearTheLeadersZone`.

## B2201: a mistyped subcommand succeeded

**How it showed.** `steadyhand member lst` printed the help and exited with 0, so a script with a mistyped `member remove` would have gone on.

**Cause.** Cobra does not check the arguments of a command that has only subcommands. `quota`, `snapshot` and `upgrade` each had their own two lines against that, and `member` and `lab` lacked them.

**Fix.** One function sets this for every group, and the three copies are gone. It also adds the usage to errors such as "accepts 2 arg(s), received 1", which did not say what the arguments are.

**Tests.** `steadyhand.TestAMistypedSubcommandFails` tries every group that the program has. `steadyhand.TestMissingArgumentsAreNamed`.

## B2202: errors hid their point

**How it showed.** A mistyped zone gave `steadyhand: naming the zone: rpc error: code = FailedPrecondition desc = steadyhand: no member is in the zone "esat"`. The other `member` commands, `snapshot save` and `archive` did the same.
And `status` without its TLS flags said only "EOF".

**Fix.** The program prints only the message of each gRPC status in the error that ends it. It finds them by their type, so a key that reads like gRPC's wording is left alone.
When a port hangs up on a caller that has no TLS, `status` suggests `--cacert`.

**Tests.** `steadyhand.TestAnOperatorReadsOnlyTheServersMessages`, `survey.TestAHangUpSuggestsTLS`.

# B62: outsiders kept out new TLS clients, and blinded the operator

**Found by** an independent test of hostile clients.

**How it showed.** 200 connections with a self-made chain of 101 certificates made 15 of 20 new clients time out. And 900 connections with no credential, each sending large pings, made root's `status` and `snapshot save` fail.

**Cause.** All handshakes waited for a processor in one line, and such a chain costs a hundred signature checks. The operator's tools first ask for the status with no credential, which waited in the one allowance for strangers.

**Fix.** Each address has a line of its own, and may use all the turns but one; the peer port has the same rule. A connection's first request for the status is not charged to the allowance. Logins already had an allowance for each address.

**Cost.** One address has one turn fewer at handshakes. On one or two processors, two handshakes may compute at once, where one did. `tlsconn.Server` takes a lock in place of a channel.

**Test.** `secure.TestOneAddressCannotTakeEveryTurnAtHandshakes`, `native.TestStrangersDoNotKeepAnOperatorFromAskingForTheStatus`.

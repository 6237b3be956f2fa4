# B101: a named request put a checksum of its password in the log

**Found by** reading the code that names requests.

**How it showed.** It was not seen on a running cluster. A UserAdd or a UserChangePassword with `steadyhand-request-id` got a sequence
number that depended on its password, and sequence numbers are logged.

**Cause.** Half of that number is a CRC-32 of the request, taken before the password is replaced by its hash. Guesses can be checked against
it far faster than against bcrypt.

**Fix.** The checksum leaves the password out. Of the same kind: the client's `Identity`, which it prints in errors, held the same checksum.

**Cost.** Two such requests under one name that differ only in the password count as one. A retry of one that spans the upgrade counts as a
new request, or is refused as the wrong identity.

**Test.** `api.TestAnIdentitySaysNothingOfAPassword`, which fails without the fix.

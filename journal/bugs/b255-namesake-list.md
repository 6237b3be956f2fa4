# B255: a list from a CA with the same name let a revoked certificate in again

**Found by** an independent test of security.

**How it showed.** Two CAs had one name, as when a CA gets a new key. The file of revocation lists was replaced by one with only the second's list, and a certificate that the first had revoked was let in.

**Cause.** Since [B18](b18-short-revocation-list.md) an authority's list stays until it has another, but authorities were told apart by name.

**Fix.** A list replaces only those of the same signer. That is the trusted CA whose key verifies it or, if there is none, as for an intermediate that is not in the bundle, the key identifier in the list.
At first a list that had left the file bound only certificates of its own signer, which caused [B274](b274-inherited-list-admits.md).

**What remains.** Two namesakes that are both outside the bundle, and whose lists name no key, still count as one. A list binds every namesake's certificate with a listed serial number, as before.

**Cost.** A signature is checked for each list at a reload.

**Test.** `secure.TestANamesakesListDoesNotReplaceAnAuthoritys` fails without the fix.

# B274: a list that left the file stopped revoking what the CA's earlier key had issued

**Found by** an independent test of the fix for [B255](b255-namesake-list.md), which caused it.

**How it showed.** A CA got a new key under one name, and signed with it a list that revoked a certificate of the old key. When the file was cut before that list, the certificate was let in.

**Cause.** A list in the file bound by name, but one that had left it bound only certificates of its own signer.

**Fix.** Every list binds by name. Only its own signer's next list replaces it, as since B255.

**Cost.** If two CAs share a name and a serial number, one's revocation also keeps out the other's certificate, until the first has another list, or the replica restarts without it.
B255's test had such a pair, and now gives them different numbers.

**Test.** `secure.TestAListThatLeavesTheFileStillRevokesWhatAnEarlierKeyIssued` fails without the fix.

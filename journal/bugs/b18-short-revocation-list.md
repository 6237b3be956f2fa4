# B18: a revocation list that was cut short let a revoked certificate in

**Found by** an independent test of security.

**How it showed.** A file with two lists in PEM lost its last 40 bytes. The replica logged that it had reloaded the files, and a revoked
certificate wrote again.

**Cause.** `pem.Decode` passes over a broken block, and what it left was ignored.

**Fix.** A file with a broken block, or with text after its last list, is unusable, so the last good set stays. A cut exactly between two
lists cannot be seen in the file, so a running replica keeps an authority's list until that authority has another. At a start there is
nothing to compare with.

Of the same kind: a CA bundle or a chain of certificates with a broken block replaced the whole one. Those are now unusable too.

**Cost.** A replica does not start on such a file. Taking an authority's list out of the file has effect only at a restart; an empty list
has effect at once.

**Test.** `secure.TestAFileThatIsCutShortChangesNobodysAccess` cuts the lists at every byte. It fails without the fix.

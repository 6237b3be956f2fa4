# B2330: objects in the clear passed for an encrypted archive

**Found by** an independent test of the known limits, on real processes.

**How it showed.** An encrypted archive was replaced by a plain one of another cluster. `verify --identity` passed, and the restore served the other data.

**Cause.** A reader with a key passed on whatever did not begin as age's files do.

**Fix.** With `--identity`, backups and segments that are not encrypted are refused, unless `--allow-unencrypted` is given.

**Cost.** Moments from before encryption was turned on take that flag. Whoever has the public key and can write to the bucket can still forge an archive, as the manual now says. To stop that would take a secret at the archiver, and so a second key to keep.

**Tests.** `TestAKeyAcceptsNothingUnencryptedUnasked`, for every command that reads, and for segments alone.

# B2312: a damaged upload was stored

**Found by** two independent tests of the archive against object stores.

**How it showed.** One bit flipped on its way to S3. `status` and `archive list` succeeded, and no later moment could be restored. An imitation of Amazon's Object Lock refused every upload.

**Cause.** Uploads had no checksum that the store could check. The object's own sum is checked only by a reader.

**Fix.** Every object and part has a `Content-MD5`. The archiver repeats what the store refuses, and a save fails. MD5 was chosen over S3's newer checksums because every store knows it.

**Cost.** One MD5 pass over all that is uploaded. The library then sends the parts of a known size in turn, so segments now take the parallel path of backups, with 64 MiB of buffers for one of over 16 MiB.

**Tests.** `bucket.TestAnUploadThatIsDamagedOnItsWayIsNotKept`.

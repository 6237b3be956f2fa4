# B2320: `verify` took gigabytes, and a broken download was called tampering

**Found by** an independent test of the archive, on real processes.

**How it showed.** `verify` took 8.2 GiB for a week's names and ten keys. A connection that closed during a restore made age say that a sound backup was corrupt or tampered with.

**Cause.** Each backup's plan had a copy of all of its span's segments. age takes `io.ErrUnexpectedEOF` for a file that was cut.

**Fix.** Plans share the span's array. A download that breaks or goes silent asks for the rest, of the same version of the object. If that brings nothing four times, the error says that the connection broke.

**Cost.** None.

**Tests.** `archive.TestAVerificationsPlansShareAWeeksSegments`, `bucket.TestABrokenDownloadIsResumed` and `TestADownloadIsNotResumedFromAnotherObject`.

**Measured** on a very busy machine, in a folder of empty objects with a week's names: `verify` took 486 MiB and `list` 425 MiB, nearly all of it for the names. That run also showed that `verify` listed every segment again after each unreadable backup. It now lists only the markers.

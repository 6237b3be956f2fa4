# B2314: `status` called an archive restorable that was not

**Found by** an independent test of the archive, on real processes.

**How it showed.** With `//` in its URL, SeaweedFS stored the archive under another name than it listed. After a change of `--encrypt-to`, the new key restored nothing until the next backup, up to an hour later.

**Cause.** The archiver never listed what it had written, and did not know to which keys its newest backup was encrypted.

**Fix.** It exits unless a listing shows its head. A backup's marker holds a digest of the public keys. If the newest has another or none, the archiver takes a backup at once, and reports no moment until then.

In the chart's update the old archiver runs on for a while, so some segments after that backup have the old key. A restore that cannot read a segment therefore looks for others that cover it. `verify` does not.

**Options.** To clean the prefix, or refuse it unseen, would hide the archives that already exist at such a URL in stores that keep names as they are.

**Cost.** One backup at each change of keys, and one at the first start on an archive of release 0.6.

**Tests.** `TestAnArchiverRefusesAURLAtWhichNothingIsListed` and `TestANewKeyAloneRestoresWhatStatusShows`.

# B930: a replica that could not catch up held up its machine's boot

**Found by** a review of assumptions about other software.

**How it showed.** systemd's own account of the unit ordered it before `multi-user.target`. A replica that hears a leader asks for more time until it is ready, which may be never.

**Cause.** A target waits for each unit that it wants, if both have the default dependencies.

**Fix.** The unit lists those dependencies itself, without that one. `systemctl restart` still waits, since an upgrade relies on that.
To report readiness after a while would let an upgrade go on to the next replica. To stop asking for time would have systemd kill a slow copy, again and again.

**Cost.** Units that need the replica must say `After=steadyhand.service`.

**Test.** `packaging.TestTheBootDoesNotWaitForAReplicaAndTheShutdownDoes` asks systemd, and fails without the fix. No machine was booted.

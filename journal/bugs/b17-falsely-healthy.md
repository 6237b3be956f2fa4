# B17: a cluster that took no writes was called healthy

**Found by** an independent test of the operator's tools.

**How it showed.** With a majority's disks full and no write completing, `status` exited with 0, and `/readyz` and `/health` gave 200.
`status` was also content beside a second process of one member, while the real one refused every call.

**Cause.** The only findings were verdicts, which need a healthy majority, and reasons for not serving. The probes only read, and a read
needs no disk. Any other boot number was taken for a restart, so a twin's reports and the real member's replaced each other many times a
second.

**Fix.** A replica reports *troubles* in its vitals, and each is a finding. One is the symptom itself, whatever its cause: under a leader,
no tick has been applied for 5 s. That also fails `/readyz` and `/health`. Another is a sync that has taken as long, which names the disks.

A run that has been superseded is believed again only once it answers a later probe. A twin cannot, so the real member stays in service, and
a late report from a run that has ended no longer displaces the present one. A superseded run that goes on reporting for 2 s is the third
trouble.

Of the same kind: `status` called a cluster healthy while an alarm refused its writes. An alarm is a trouble too
(`replica.TestAnAlarmIsReported`).

A relay's probes at first still went by a read. A replica's notices now carry the stall and the types of its alarms, and a relay goes by those of its best informed replica, up to a second late.

**Cost.** One field in the vitals, and two in a notice. When a twin first appears, the real member is disbelieved until it has answered one probe.

**Test.** `replica.TestHungDisksOnAMajorityAreReported`, `replica.TestATwinIsReportedAndNotBelieved`, and new cases in `survey.TestReports`
and `gateway.TestProbes`. For a relay, `relay.TestARelaysProbesSeeAnAlarm` and `relay.TestARelayIsStalledWhenItsBestInformedVoterIs`. Each fails without the fix.

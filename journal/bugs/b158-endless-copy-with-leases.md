# B158: with many leases, a restarted follower still copied the state again and again

**Found by** an independent test of the operator's tools, which tried B35 with leases.

**How it showed.** With a budget of 1 GiB, 1.5 million leases and 30 MB/s of writes, a restarted follower ended 11 to 21 copies in 45 s and never served.

**Cause.** The fix of B35 kept as much log as the small state is large, which covers the time to send it. The receiver then rebuilds it and syncs its file, and
more than that was written meanwhile. A receiver that was silent for 300 ms while it rebuilt was also taken for absent, and nothing was kept for it.

**Fix.** Nothing is estimated. A replica that copies reports the entry that its copy is as of, and afterwards the last that it has fetched, until it is level with the leader.
Every replica keeps the log from there, up to `CatchUpTailBytes` as before, and through a minute's silence.

**Cost.** A new field in reports. A peer that stalls during a copy makes the others keep up to an eighth of their budget of log, whatever the size of the small state.
A copy still cannot end if more than that is written while the small state is sent and installed.

**Test.** `sim.TestACopyEndsThoughItsReceiverIsSlowToInstallIt`, with a slow disk and with one long step.

## A busy donor

It came back with the state loop. With a budget of 1 GiB full of leases, 60 MB/s of writes offered and an overloaded machine, a copy ran at 45 MB/s, took 21 s and was then too old.
The budget pays a copy half again as much as is written, but the donor made one chunk for each round trip to its state loop, in which that loop applies two chunks' worth or more.

**Fix.** One job makes up to four chunks, as far as the credit and the budget go. `sim.TestACopyOutrunsTheWritesThoughItsDonorIsBusy` fails with one.

With a million leases in that budget, and the same writes, the first copy then ended on the overloaded machine: the small state took 0.7 s to come, and 2.2 s to install.
That is no clean comparison. The store was not full, and at a calmer moment the code without the fix took 0.13 and 0.5 s, and also ended.

**The bound stays:** the log that is written in those two times must fit in an eighth of the budget. The times grow with the leases, which the budget limits, so it is a limit on the rate of writes for a given processor: about 200 MB/s by the calmer figures.
The receiver could double that by fetching entries while it installs. Only a donor that read its log from disk would remove it. Neither was built.

## The log on disk

That donor has since been built. `catchup.Archive` knows the term of each applied entry, and `wal.Reader` picks entries by index and term, so it never sends one that was replaced.
The log is kept past a checkpoint for a peer that wants it, within [a bound that grows with the leases](../../docs/capacity.md#catching-up). A restarted replica uses it too, and so needs no copy.

The longer tail in memory stays, since a disk that is short of room keeps nothing. There the old bound still holds. Reads that miss the page cache, on a throttled disk, were not measured.

**Tests.** Without it `sim.TestACopyEndsThoughMoreIsWrittenMeanwhileThanMemoryHolds` made seven copies, and `sim.TestTheLogIsKeptForAnAbsentPeerInProportionToTheState` one.
`TestAShortAbsenceCostsAShortCopyHoweverLateTheCheckpoint` no longer copied, and failed since fetched entries, unlike a copy, are applied before they are synced. Its donors' reads now fail, and it requires a copy.

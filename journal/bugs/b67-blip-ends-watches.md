# B67: a follower's brief cut-off ended quiet watches as compacted, and failed other clients' reads

**Found by** an independent test of the etcd API.

**How it showed.** A follower lost its peers for 600 ms. Quiet watches and `Mutex.Lock` calls of etcd's Go client failed with "required revision has been compacted". All of 50 plain gRPC readers had a read fail.

**Cause.** The replica ended watch streams so that they would move, and the client resumed each from its last event, however old. It also recalled the reads of every kind of client, though only the Go client repeats them.

**Fix.** A stream that is to move asks for a progress notice, and ends right behind it. If none comes, because a watch lags, the stream stays. The same holds when a client is sent away, and when the replica sheds, though that
waits only 0.5 s. A replica that stops serving, to catch up, leave or stop, also ended its streams without a word, and now sends the notice to those that are up to date. A cut-off recalls only the Go client's calls.

What remained: a watch was still compacted if the others compact past the cut-off replica's revision before it has resumed. The last section has the fix.

The cut-off replica can announce no later revision, since it does not know what it has missed. That leaves two ways, and neither was taken. It could keep the stream, as etcd does, but then the watch is silent for as long as the fault lasts,
and we promise that it moves. Or the next replica could excuse the compaction, as it does for a watch that our client or a relay has moved. But etcd's client resumes with the very request that begins a new watch, which must end as compacted.
The watch does end with an error that says why, and it takes a compaction to a revision newer than the cut-off, in the moment before the watch resumes.

**Cost.** A program may see a progress notice that it did not ask for.

**Test.** `watch.TestAClientThatWillResumeIsToldHowFarItHasGot`, `etcdapi.TestAWatchThatIsMovedResumesFromWhereItHadGot` and `TestBeingCutOffFailsNoCallOfAClientThatWouldNotRepeatIt` fail without the fix.

**A later attempt** had each replica remember where its troubled peers stood, and serve a watch that resumed from there in spite of a compaction. At replicas it saved every watch, but not at relays. It also [let a watch outlive a restore](b245-bump-spares-watch.md), and was undone.

**A third attempt** began each such record at the replica's present revision, so that none reached below a bump. It saved 90 of 90 watches at replicas, where 27 had been lost, and a bump ended every old watch again. It was not kept.
After a restore with `--mark-compacted` and no bump, a member was killed just as the new history reached the revision at which six old watchers stood, and the others compacted past it. Without the change all six ended as compacted.
With it all six went on, and never saw the write that had taken that revision again. Their requests are the same, byte for byte, as those of a watch that the member sent away, and a replica does not know who was at another.
So no rule that goes by revisions can serve the one and end the other. It also lost 37 to 50 of 90 where a relay was one of the endpoints, as before.

**Narrowed at relays.** A client whose only endpoint was a relay lost all of 90 quiet watches when that relay was cut off for 5 s under frequent compactions: the relay sent them away, and took them for new ones when they came back.
A relay does know what it has sent away. While it is cut off, and for a time afterwards, it remembers each such watch's keys and place (`relay/parted.go`), and takes one that begins there as resumed, like the watches of other clients, which it keeps.
It forgets them when the history changes, and leaves out a watch that no probe has shown to be caught up, which may be one of the last 2 s. None of 90 is now lost, with users on or off. A key written once meanwhile has its event, and one written twice and compacted ends its watch.
A restore, with a bump or without, still ends the old watches that it ended before.

That costs up to 262,144 hashes, and a new watch of the very same keys and start is served where it would have been told of the compaction. `feeds.TestAWatchThatACutOffRelaySentAwayOutlastsACompaction` fails without it, and
`TestAWatchThatWasAboutToEndAsCompactedIsNotSparedByBeingSentAway` guards the exception. That left a watch that resumes anywhere but at the relay that sent it away.

**After a skip.** That narrowing caused [B268](b268-skip-spares-watch.md).

**Remembered for longer.** An independent test cut a relay off from its clients too, for 20 or 35 s, and all of 30 quiet watches ended as compacted. TCP told the clients of the end of their streams only at its next retransmission,
up to 26 s after the cut had healed, and the places were kept for 10 s. Each is now kept for 150 s, not counting the time for which the relay is cut off, since Linux retransmits at least every 120 s.
A later cut-off no longer renews the old places, which would otherwise fill the room. None of 30 was lost after cuts of 20, 35 and 70 s. The places still go when the history changes, so [B245](b245-bump-spares-watch.md) does not return.
The cost is 8 more bytes for each. "TCP tells it late", in the test above, fails without it, and `TestALaterCutOffDoesNotRenewAPlace` guards the room.
By reading, a client whose connection breaks before it has heard how far its watch had got resumes from an older revision, and may still end as compacted.

## Every watch that may have moved

The attempts above tried to tell a watch that resumes from a new one. That is needless within one history: a new watch that is served in spite of a compaction misses no event either, as after trimming.
Only a watch from another history must end, and whether one could be mistaken is a fact about the cluster, and not about the request.

**Fix** (`node/movedwatches.go`). From when a member has had a verdict for 200 ms, or a relay is troubled, until 10 s afterwards, a replica takes every watch as resumed that begins after the first revision that it has served in this history.
The watches of a relay are among them. A restored cluster whose revisions are not from the clock does not do so, which answers the case that sank the third attempt.
A member that has itself started since the watch's place does not either.

**Cost.** During such a fault, a new watch of a Go client or a relay from a compacted revision is served if none of its events is gone. On etcd it would be canceled.

**Tests.** `steadyhand.TestAQuietWatchOutlastsACompactionThatItsCutOffReplicaMissed` replaces the expected failure, whose fake backend asked for a later start revision. It runs real replicas, and passed ten times of ten.
`node.TestWhichWatchesCountAsMoved` guards the exceptions.

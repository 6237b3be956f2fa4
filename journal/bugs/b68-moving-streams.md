# B68: A relay ended every stream of two watches that had to move

**Found by** three independent tests, of the clients, of etcd's API and of histories.

**How it showed.** A follower's pause of half a second failed a third of the Lock calls that waited through a relay, and they lost their places.

**Cause.** The relay knew a stream's place only while it had one watch. A wait for a lock has two.

**Fix.** A feed now knows the ID and the place of each of its watches, and any unanswered requests, so every stream can move. The relay numbers watches as a replica would, and answers cancellations itself. A stream that a replica ends as `Unavailable` moves too. A full stream over its share of held responses leaves its replica, where it used to end. A stream that must end first tells etcd's Go client how far each watch has got.

At first the relay refused the watch ID -1, whose notices look like those of the whole stream. Now such a watch has a random ID at the replica, and its responses are encoded again.

One case still ends a stream: its replica is lost, or the room to hold responses runs out, in the middle of a response in fragments.

**Cost.** The relay decodes the responses of all streams. A refused watch may use up an ID if others were sent behind it.

**Test.** `relay.TestStreamsAndWaitersOutliveTheirVoters`, and `feeds.TestAStreamIsUnbrokenHoweverItsFeedMoves`, which runs random requests, stalls and moves against a real hub. `feeds.TestAWatchMayHaveAnyIDThatAVoterAllows` and `TestAWatchWithTheIDOfTheWholeStreamMovesLikeAnyOther` are for the ID -1.

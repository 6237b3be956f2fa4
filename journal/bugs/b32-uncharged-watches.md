# B32: Denied watches killed a relay, and swelled a replica

**Found by** an independent test of security.

**How it showed.** A user with no permission sent watches with keys of 1.4 MB through a relay, which died at 4 GiB. At a replica, refusals that were never credited took 3.6 GB of a budget of 512 MiB.

**Cause.** A relay released a request's charge as soon as its loop took it, but kept the request, and an encoded copy, for the life of the feed. A replica kept up to 16,384 replies for each full stream, charged to nobody, each of which could keep a block of 4 KiB.

**Fix.** At a relay a watch is charged to its caller's share from its request until it is refused or canceled, and only its known fields are kept. Feeds are matched by a digest. Other requests that wait have a limit of their own, so a party's calls cannot end its streams. A stream whose token the relay had not seen counted against the strangers' small share for life, and now moves to its user's once a replica accepts it. At a replica, a stream's waiting replies after the first eight count against a share, and are copied out of their blocks.

**Cost.** A relay refuses watches beyond a share of 256 MiB, at 1 KiB and four times its keys for each. A replica may hold a quarter of `WatcherBytes` in waiting replies, which the budget does not set aside.

**Test.** `feeds.TestWatchesCountAgainstTheirPartyForAsLongAsTheyAreKept`, `feeds.TestAStreamCountsAgainstItsUserOnceAVoterHasAcceptedIt`, `watch.TestUnreadRepliesCountAgainstTheirParty`.

package service

import "time"

// These limits are shared by the servers, the core and the relay, which must treat a client alike.

// UnreadTimeout is how long a client may leave a response unread while others wait for its memory.
const UnreadTimeout = 10 * time.Second

// HTTPStall is how long a client may take to send one HTTP request or message, and to take each piece of a response.
const HTTPStall = time.Minute

// DecodedWatchOverhead is about what a watch request that waits costs in memory beyond WatchRequestBytes.
const DecodedWatchOverhead = 256

// LatePart says when a call that waits for memory is given up: in the last one part in LatePart of its time.
const LatePart = 8

// ReleasedAWrite is how many kept results one write with a lent identity lets the store free. A write that waits seconds for its
// turn holds back any number.
const ReleasedAWrite = 256

// MaxRelays is how many relays a replica lists and follows. Further ones are served all the same.
const MaxRelays = 1024

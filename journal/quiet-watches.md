# Watches on quiet keys

**Problem.** At 60 MB/s, 256 MiB of history lasts about four seconds. A client that moves to another
replica resumes each watch from its last event, which for a configuration key may be hours old. By
etcd's rule every such watch would be canceled, just when a replica has been found slow.

**Options** (the first two only reasoned about). Frequent progress notices keep the resume point
fresh, but cost a message for each stream, reach only clients that ask, and fail after a few seconds
cut off. A longer history costs 3.6 GB a minute. The choice is to **prove that nothing was missed.**

Each record names the revision of the key's change before it. A *survey* follows each key in the range
back to the start revision. If every link on the way is still held, those records are all the events;
if one is missing, the watch is canceled with the compacted revision. Version numbers alone would not
do, since a key that is deleted and created again starts at 1.

A deleted key is proved by its marker. Markers are kept within a quarter of the history limit, about
270,000 short keys by default. Once one from after the start revision is forgotten, a watch on a range
or on an absent key is canceled, since the marker might have been in it; a watch on one key that still
has a record is unaffected. An event from before the compacted revision comes without `prev_kv`. A
client's own `Compact` cancels as in etcd.

**The survey also makes moving cheap.** Reading the history costs what everyone wrote, and a survey
costs what the range holds. A lagging watcher tries the survey first, and turns to the history once it
has spent a quarter of what that would cost. In the test, 600 quiet watchers catch up over 20,000
changes within a budget of 20,000 records in all, where reading would take 12 million.

**No queues.** A watcher whose stream is full stays in the index until an event concerns it, and only
then lags, so a slow client's quiet watches lose nothing. All that waits for a full stream is its control
responses, which are counted, and the rest of one fragmented response.

Up-to-date watchers get one response for all the revisions of a pump, where etcd sends one for each.
A progress request that cannot be answered yet is answered later, where etcd drops it.

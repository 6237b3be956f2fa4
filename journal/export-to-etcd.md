# The way back to etcd

Data could come in from etcd, but could leave only through the API, which loses revisions, lease IDs and passwords.

`snapshot export` loads a backup and writes etcd's database with bbolt. Two other ways were only reasoned about. Replaying the history into an embedded etcd cannot give a key
a revision whose history is gone. Serving etcd's format from a replica would put a file of the state's size, and its building, on a machine that has clients.

Three things differ between the stores:

- Ours keeps deletion markers beyond the compaction. etcd would take the next surviving change after one for the key's creation, so those are left out.
- Ours can use up a revision with no change. The file then ends with an empty change, as `etcdutl --bump-revision` leaves.
- The file names no storage version, which etcd settles when it starts.

The first version wrote every value empty, and `etcdutl` restored it without complaint. It had decoded a watch response as an event. So the test compares a restored etcd
with its cluster at every revision, in a watch's replay and through further random requests, after an import from another etcd.

A backup of 843 MB in 800,000 keys took 9 s on six cores of a busy machine, in memory, and gave a file of 1.1 GB.

# B25: a full store took millions more keys

**Found by** independent tests of storage and of hostile clients.

**How it showed.** In a full store, transactions that each emptied one value and added 127 short keys were all accepted. With a budget of 512 MiB, two replicas of three
died at 2 GiB, and died again on restart.

**Cause.** The leader says that memory is full from the footprint, which counts about 200 bytes a key. But a write counted as growth only by the bytes of its keys and values.

**Fix.** When memory is full, a new key's overhead is growth too. The same attack now adds no key, and the replicas stay near 200 MiB. A lease was always growth.
The other memory that the footprint missed is [B29](b29-long-keys-leak.md).

**Cost.** In a full store, a transaction that shrinks one value and creates another key needs to free about 200 bytes more. It changes what a logged command does, so it holds only for entries of edition 1 (`version.Rules`).

**Test.** `store.TestAFullStoreDoesNotTradeValuesForKeys`, which also replays an old entry.

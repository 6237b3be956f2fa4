# B209: leases took more memory than the budget counted

**Found by** an independent test of the fix for [B56](b56-leases-delay-expiry.md), which caused most of it.

**How it showed.** With authentication on, leases were granted until NOSPACE. Their share was 376 MiB, and the heap was 535.

**Cause.** A lease counted as 160 bytes, whatever it was. Measured, one takes 130 to 170, up to 290 with a key, and 70 more with an owner.

**Fix.** It now counts as 168 bytes, 128 more with keys and 72 more with an owner. The first 8 MiB of the increase are left to the program's own memory, so the keys that fitted beside 40,000 leases still do.

**Cost.** A state that is mostly leases is full sooner. At 1 GiB, 1.68 million of a user's leases fit, where 2.46 million did. At 512 MiB, 191,000 with a key each fit, where 226,000 did. A state that is now over its share
is refused only growth. Smaller entries in the indexes would win back some of that, but not the index of owners itself, and were not tried.

**Test.** `store.TestTheFootprintCoversWhatLeasesTake`.

# B105: only a member's first peer URL was dialled

**Found by** a reading of the code.

**How it showed.** A member that advertised several URLs could not be called while the first was down. It was shown on the transport alone.

**Cause.** `SetRoster` gave the transport one address for each member.

**Fix.** It gives them all. They are dialled in turn, the next after a failure or beside a dial that has had no answer for 500 ms.

**Cost.** None.

**Test.** `peer.TestEveryAddressOfAPeerIsTried`.

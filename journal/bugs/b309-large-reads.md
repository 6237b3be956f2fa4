# B309: a response over a sixteenth of the budget was refused for good

**How it showed.** A restarted kube-apiserver lists in pages of 10,000 keys, and never loaded its cache. Vault lists a prefix in one call: 100 MB failed at a budget of 1 GiB.

**With a limit,** the range stops where the long reads' share is full, and says `more`. A transaction's ranges share one page, and each returns at least one key.

**Without one,** these were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A larger share | It comes out of the keys' share, for something that most clusters never do. |
| Borrow what the keys have not used | A slow reader holds its response while writes fill that same memory. |
| A fixed cap that covers every holder | JSON, a native connection and the store can each hold one. About five copies leave under 100 MB at 1 GiB. |
| Borrow the heap that idle queues are not using | Chosen. |

The heap's limit with a full store is known. One oversized response at a time may take three fifths of it, once the measured heap has room for three copies, or for that much.
Measuring the heap counts earlier responses wherever they wait, with no accounts shared between the servers. It costs a forced collection when the heap is high, at most two a second while a read waits.

**Measured.** At 1 GiB with a full store, six readers asked for 115 MiB as JSON and 270 MiB otherwise, one never reading, beside puts of 1 MiB. The peak was 911 to 934 MiB in four runs, and no put failed.

**Left.** The queues may fill after a loan is made. A client that leaves one such response unread makes others' fail, with "too many requests", until it is dropped. A relay has no budget, and can now be sent larger responses.

**Tests.** `steadyhand.TestALargeReadIsServed`, `steadyhand.TestOversizedResponsesStayWithinTheBudget`, `store.TestOversizedResponsesComeOneAtATimeAndDelayNoOthers`.

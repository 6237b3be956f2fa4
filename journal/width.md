# Every kind of call, beside etcd

The aim is half of etcd's CPU time for each. **Of the 35 rows that can be compared, 28 reach it. Values of 100 KB sent straight to a replica over gRPC or by our client, and reads in JSON, do not.**

The figures are microseconds of all the servers' CPU time for each call, in three alternating runs of 1 s, of the build with [B700](bugs/b700-writes-at-a-slow-replica.md)'s fixes. Before is `8f1d38b1`. The ratio is of medians. Our client is set beside etcd's gRPC, and a relay beside its gRPC proxy, which was not tried with JSON.
Three replicas with `GOMAXPROCS=4` shared eight cores with [the generator](data/width.go.txt), on loopback, with data in memory. There were 64 callers, 24 for 100 KB and 12 for pages. Keys follow Zipf 1.1, every value read was checked, and no call failed.
The machine's load average was about 100, so runs differ by up to a factor of two or more.

| Way | Call | Before | Now | etcd | etcd ÷ now |
|---|---|---|---|---|--:|
| Direct, ours | Get of 1 KB |  | 119 / 52 / 82 | 196 / 206 / 184 | 2.4 |
| Direct, ours | Get of 100 KB |  | 319 / 323 / 331 | 528 / 800 / 480 | 1.6 |
| Direct, ours | Page of 500 |  | 1,662 / 1,516 / 1,213 | 4,914 / 7,554 / 5,067 | 3.3 |
| Direct, ours | Put of 1 KB |  | 140 / 140 / 144 | 349 / 416 / 410 | 2.9 |
| Direct, ours | Swap of 1 KB |  | 144 / 142 / 172 | 458 / 703 / 373 | 3.2 |
| Direct, ours | Grant |  | 143 / 109 / 125 | 265 / 370 / 232 | 2.1 |
| Direct, ours | Put of 100 KB |  | 2,620 / 3,490 / 3,018 | 3,365 / 5,292 / 4,191 | 1.4 |
| Direct, gRPC | Get of 1 KB |  | 166 / 97 / 96 | 196 / 206 / 184 | 2.0 |
| Direct, gRPC | Get of 100 KB |  | 896 / 348 / 517 | 528 / 800 / 480 | 1.0 |
| Direct, gRPC | Page of 500 |  | 1,775 / 1,504 / 2,222 | 4,914 / 7,554 / 5,067 | 2.9 |
| Direct, gRPC | Put of 1 KB |  | 140 / 150 / 162 | 349 / 416 / 410 | 2.7 |
| Direct, gRPC | Swap of 1 KB |  | 164 / 133 / 178 | 458 / 703 / 373 | 2.8 |
| Direct, gRPC | Grant |  | 102 / 107 / 130 | 265 / 370 / 232 | 2.5 |
| Direct, gRPC | Put of 100 KB |  | 2,722 / 1,860 / 2,348 | 3,365 / 5,292 / 4,191 | 1.8 |
| Direct, JSON | Get of 1 KB | 297 / 441 / 375 | 305 / 345 / 485 | 457 / 527 / 494 | 1.4 |
| Direct, JSON | Get of 100 KB | 2,781 / 2,023 / 2,251 | 1,277 / 1,313 / 1,068 | 2,245 / 2,366 / 2,899 | 1.9 |
| Direct, JSON | Page of 500 | 11,873 / 9,682 / 13,071 | 8,332 / 8,476 / 7,010 | 13,697 / 23,211 / 16,523 | 2.0 |
| Direct, JSON | Put of 1 KB | 434 / 368 / 386 | 240 / 243 / 218 | 690 / 856 / 759 | 3.2 |
| Direct, JSON | Swap of 1 KB | 385 / 466 / 419 | 354 / 325 / 321 | 790 / 1,060 / 687 | 2.4 |
| Direct, JSON | Grant | 292 / 314 / 292 | 330 / 258 / 241 | 586 / 657 / 442 | 2.3 |
| Direct, JSON | Put of 100 KB | 8,009 / 5,460 / 4,389 | 2,997 / 2,699 / 3,512 | 6,428 / 7,125 / 7,442 | 2.4 |
| Relay, ours | Get of 1 KB |  | 112 / 116 / 84 | 504 / 750 / 571 | 5.1 |
| Relay, ours | Get of 100 KB |  | 615 / 562 / 713 | 1,436 / 2,186 / 1,715 | 2.8 |
| Relay, ours | Page of 500 |  | 2,797 / 2,794 / 3,458 | 8,917 / 8,672 / 12,794 | 3.2 |
| Relay, ours | Put of 1 KB |  | 141 / 146 / 139 | 809 / 1,006 / 930 | 6.6 |
| Relay, ours | Swap of 1 KB |  | 219 / 183 / 177 | 984 / 1,083 / 1,142 | 5.9 |
| Relay, ours | Grant |  | 145 / 87 / 124 | 499 / 676 / 711 | 5.5 |
| Relay, ours | Put of 100 KB |  | 2,702 / 3,504 / 2,496 | 4,541 / 7,823 / 5,738 | 2.1 |
| Relay, gRPC | Get of 1 KB |  | 231 / 166 / 162 | 504 / 750 / 571 | 3.4 |
| Relay, gRPC | Get of 100 KB |  | 735 / 816 / 636 | 1,436 / 2,186 / 1,715 | 2.3 |
| Relay, gRPC | Page of 500 |  | 2,908 / 3,473 / 3,366 | 8,917 / 8,672 / 12,794 | 2.6 |
| Relay, gRPC | Put of 1 KB |  | 186 / 164 / 200 | 809 / 1,006 / 930 | 5.0 |
| Relay, gRPC | Swap of 1 KB |  | 238 / 245 / 191 | 984 / 1,083 / 1,142 | 4.5 |
| Relay, gRPC | Grant |  | 178 / 203 / 181 | 499 / 676 / 711 | 3.7 |
| Relay, gRPC | Put of 100 KB |  | 2,666 / 3,453 / 2,495 | 4,541 / 7,823 / 5,738 | 2.2 |
| Relay, JSON | Get of 1 KB |  | 363 / 484 / 252 |  |  |
| Relay, JSON | Get of 100 KB |  | 1,479 / 2,609 / 1,389 |  |  |
| Relay, JSON | Page of 500 |  | 6,606 / 7,385 / 7,880 |  |  |
| Relay, JSON | Put of 1 KB |  | 438 / 570 / 426 |  |  |
| Relay, JSON | Swap of 1 KB |  | 394 / 530 / 402 |  |  |
| Relay, JSON | Grant |  | 263 / 639 / 336 |  |  |
| Relay, JSON | Put of 100 KB |  | 2,987 / 4,303 / 3,485 |  |  |

One earlier run, at about half that load, gave these ratios for gets of 1 and 100 KB, pages, and puts of 1 and 100 KB. Over gRPC: 1.9, 1.4, 3.0, 2.1 and 1.6. With JSON: 1.8, 1.8, 2.7, 1.8 and 2.3.

## Rates, through etcd's client

A later series counted calls a second, on a quiet machine of 32 cores. Three replicas had two cores each and a sync of 1 ms, a relay two, and the generator six. Each test ran for 0.4 to 1.2 s, with keys drawn evenly.
The builds alternated, and all three runs are given. The cores waited for their host for under 1 s in each run of a minute, but for 7.6 s in the new build's second. Events were checked for order and gaps, and other answers were not.
*New* has [crowds](crowds-of-watchers.md) and [seconded reads](seconded-reads.md), and still had the prompt rounds that the latter entry drops. Ratios are of medians. The last column is with mutual TLS and a user, on both sides.

| | `dd9a6d4a` | New | etcd 3.7.4 | Ratio | Secure |
|---|---|---|---|--:|--:|
| Events, thousands: 1,000 watchers, 12 connections | 2,068; 2,049; 2,648 | 3,501; 3,267; 3,565 | 1,412; 1,313; 1,265 | 2.7 | 3.0 |
| The same through a relay, or etcd's proxy | 1,362; 1,507; 1,696 | 3,012; 2,670; 3,076 | 1,139; 1,172; 1,057 | 2.6 | |
| The same on 1,000 connections | 603; 585; 601 | 2,119; 2,179; 2,340 | 284; 275; 289 | 7.7 | |
| 200 watchers, values of 2 KB (not tuned to) | 677; 843; 847 | 933; 857; 1,028 | 427; 427; 426 | 2.2 | 2.6 |
| Hand-offs of a lock, 64 contenders | 219; 222; 233 | 249; 245; 249 | 172; 164; 182 | **1.4** | **1.7** |
| Gets, thousands: 64 callers | 40; 43; 43 | 62; 56; 59 | 29; 24; 28 | 2.1 | 2.8 |
| Gets, thousands: 1,000 connections | 62; 70; 77 | 75; 66; 72 | 26; 21; 29 | 2.8 | 3.8 |
| Puts, thousands: 64 callers | 15.3; 15.8; 16.1 | 16.4; 15.5; 15.7 | 8.2; 7.5; 8.0 | **1.96** | 2.4 |
| Gets of 100 KB, thousands | 16.4; 17.7; 16.9 | 18.7; 18.8; 19.2 | 11.4; 12.8; 11.7 | **1.6** | 2.4 |
| Puts of 100 KB | 1,239; 3,477; 3,546 | 2,915; 3,366; 3,578 | 1,631; 1,801; 1,742 | **1.9** | **1.95** |
| A lone get at a follower, ms | 0.67; 0.90; 0.89 | 0.59; 0.65; 0.55 | 0.87; 0.94; 0.81 | **1.5** | **1.4** |
| A lone put at a follower, ms | 2.23; 2.38; 2.48 | 2.37; 2.35; 2.27 | 2.33; 2.42; 2.16 | **1.0** | **0.95** |

On 1,000 connections the generator was full, so those gets did not change. They took the servers 64 to 72 µs each, and etcd's 135 to 181.

**A lone call is at its floor.** A server that only replicates, syncs and answers took 2.51, 2.59 and 2.37 ms for a put at its leader, and Steadyhand 2.62, 2.59 and 2.36, from the same paced generator.
A linearizable get is two round trips, and takes 0.59 ms, where a serializable get's one takes 0.36.

**A lock cannot reach twice etcd's rate here.** etcd's mutex hands over by a delete and two linearizable gets, one after another. Twice its rate allows 2.9 ms, and a lone put with two *serializable* gets takes 3.1.
With linearizable ones the limit is 284 a second, and we reach 0.88 of that.

**Large values are not limited by copying,** which was the guess. In a profile of gets of 100 KB, the kernel's sending was 35%, the rounds of reads and the consensus loop about 29%, scheduling 13%, the record's check 5%, and our two copies 4%, with 3% to clear their buffer.
So we did not build a path without copies. Having the flusher make the second write itself gave 19.7, 18.5 and 19.9 thousand, against 18.7, 19.2 and 17.8, which is within the noise, and was left out.
Twice etcd's rate would take all six of the servers' cores, at today's 250 µs, and five of the client's. That is close, but no physical limit. Of a large put, 39% was the first touch of memory, for the history and the log.

Sixty-four writers wait 4 ms each, since a put first waits for the sync that is under way. Only overlapping syncs would change that much.

## Changes

JSON of 100 KB had the worst ratio, 1.3. Each gain is from one run or one profile.

| Change | Its own gain |
|---|---|
| Responses become JSON without being decoded. protojson copied each value three times, and searched its base64 for characters to escape. | A get of 100 KB went from 1,528 to 1,080, and a page from 8,827 to 5,744. |
| `encoding/json` no longer scans a request twice to find its end. | A put of 100 KB went from 4,747 to 3,416. |
| A plain request is decoded in one pass. Anything unusual still goes to etcd's libraries, so errors keep their words. | protojson was 12% of that put, of which base64's 3% stays. |
| Base64 is encoded with vector instructions. Clients' input is still decoded by Go's own. | 100 KB take 6 µs, and took 96. |
| A server's frame of up to 768 KiB is read into one buffer. | Growing it was 2 to 4% of a large read through a relay. |

## What is left

Profiles are now flat. With a few dozen callers, waking threads is 25 to 35% of a get, and the round's messages 10%. Copying a value of 100 KB is only 8%.
In runs this short, a sixth of a large put is the first allocation of the log's segments.

The reader of plain JSON requests was to be deleted, as worth only 9%. But its fallback now also looks for rounded numbers, and takes 4.1 to 4.5 ms for a put of 100 KB, where the reader takes 0.2. For 1 KB it is 52 µs against 4. So it stays.

An experiment that finished a large gRPC response on the flusher was not kept. Its code is [a patch](data/large-response-on-the-flusher.patch).

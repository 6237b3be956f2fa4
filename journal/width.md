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
A gRPC response of over 64 KiB wakes a goroutine for its second write, which the flusher could do itself; that is untried. In runs this short, a sixth of a large put is the first allocation of the log's segments.

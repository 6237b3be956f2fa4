# Slow links

**The two ends of a link that is far slower than the way through a third replica take that way, once it has passed a trial under load.**
A leader whose every quorum needs such a link hands over. Neither waits for a majority. [docs/internals/slowness.md](../docs/internals/slowness.md#slow-links) has the rules.

## The problem

Every remedy waited for a majority's verdict on a machine, and [detours](bad-links.md) acted only on silence. A fault on one or two of a machine's four links has too few witnesses,
so it stayed for good: [B940](bugs/b940-leader-slow-to-two.md), [B942](bugs/b942-slow-way-to-leader.md), [B1042](bugs/b1042-narrow-way-in.md).

## Options

| Option | Why not, or why |
|---|---|
| Convict on fewer accusations | Two sick replicas could then depose any leader. Nor can anyone tell which end of a link is at fault. Not built. |
| Only hand over, to whoever would commit soonest | It cures B940, but not one slow link, which delays no commit. With two sick machines there may be no leader that is near to every frontend. Not built alone. |
| The follower sends its clients away | Those with one endpoint, or in another language, stay. Not built. |
| **Bypass the link, and hand over if commits need the detour** | The detour was there already, and needs no safety argument. The comparison is with a real alternative, so distance, load and pauses cancel out. |

## What was tried, in order

All figures are from the simulator, one seed each unless a range is given.

**Round trips alone** cured 5 and 100 ms of delay, and 2 Mbit/s, in 1.1 s. They missed 10% loss: TCP mends most losses in a round trip, so the mean hardly moves, while p99 stayed at 17 ms against 3.8.
So lost packets count as delay, once package `health` finds them a pattern.

**A narrow link looks well as soon as it is bypassed.** A timed return would stall calls every few seconds. So the link carries padding, as large as the messages, before it is used again. In 25 s of the fault there was no second stall.

**Taking a detour untried did harm.** That was the wrong guess: the sweep passed with it. But where each of a machine's connections is narrow, as behind a proxy, the one in use is late and the idle ones are not.
The log then moved from one to the next, and each move reordered it, so that it was sent again. With 4 Mbit/s on each way into a follower, and 400 writes a second, on two seeds:

| | p99 | Failed commands |
|---|--:|--:|
| No detours for delay | 88 and 105 ms | 0 |
| Detours at once, each intermediary once a minute | over 5 s | 1,160 and 2,260 |
| After a trial under padding | 104 and 138 ms | 0 |

With all five machines like that, twelve runs had 32 changes of leader before, 159 with untried detours and an [earlier rule on copies](bugs/b943-copies-fill-narrow-link.md), and 34 now.
The trial costs 0.3 s of the recovery. Its failures also say at which end the fault is, which B1042 needed.

**The hand-over is bounded** like the other changes: two in a row, since at most two machines are sick.
The heir's own link to the leader must be sound. At first it could be a follower that had yet to find that link slow. In one run of the sweep the lead then moved 4.5 s after the invitation, and p99 was 68 ms in that second.

## What it costs, and what it leaves

- Each report is about 12 bytes longer. The previous release ignores the new fields, and a link to it is never found slow.
- The intermediary carries one more copy of the log for each link. A trial doubles what is sent to that one peer, and a link that stays narrow is on trial much of the time.
- A catch-up stays on the slow link, since it would fill any other and make that look slow too.
- Only one hop is tried. A link that is late for under a sixth of the time is not bypassed.
- Replicas see nothing of their links to clients: [B1040 and B1041](bugs/b1040-late-to-clients.md).

## The exact rules

[The manual](../docs/internals/slowness.md#slow-links) has the outline. These are the rules in full, at cluster version 4.

| Step | When |
|---|---|
| The link is late | Its round trip is 2 ms over one and a half times the best by way of a third replica. Each 1% of packets lost counts as 2 ms. |
| It is slow | It has been late for a second. Spells add up if they fill over a sixth of the time. A replica that a majority finds slow to reach makes no link slow. |
| A third replica carries its messages | That way has stayed prompt for 300 ms, under padding as large as the messages. One that fails is passed over for 2 s, which doubles up to a minute. One whose pause cost more than the link does is left at once, for 5 s. |
| The leader hands over | It needs a slow link, or a replica with a verdict, for every quorum. Or the detours to it prove as slow, at its end. Only two leaders in a row do so; the row ends after two minutes without a cause. |
| The link is used again | It has been prompt for 5 s, the last 1.5 of them under padding. |

A catch-up stays on a slow link. A follower whose own card has been full under a verdict sends the other followers no copies of its batches for 30 s, unless the leader's has a queue too.

# Early stripes

## Problem

A version had no parity until its group's stores had paused for a tenth of an epoch, or for at most half of one. At full scale a group gets a write every 34 s, so it rarely pauses for a minute:
the median wait was 110 s, and 59 departures lost 19 documents. The hold existed to fill stripes, but at that rate it gathered only a few documents.

## Options

- **Hold only while stores arrive fast enough to fill a stripe in seconds.** Not built: one hot key, or a small archive with few groups, would keep every document waiting for five minutes, and nothing bounds the bytes.
- **Encode at once, and pause in proportion to the waste.** Not built: one large document would delay the small ones after it.
- **An allowance**, which shipped. Every 2 s the leader takes the smallest documents that have lasted that long, as far as their parity fits a token bucket with the size and rate of the repair budget. The others wait as before.
  So do all during an import, or if over 256 wait, because encoding would slow the load.

The first version packed all documents and then chose stripes, so a small document shared the fate of a large one. The second split a burst of stores at the tick that fell into it, and left 8 full stripes of 12. A burst that has ended now stays together.

## An election made a backlog

A new leader took every document without a stripe for the backlog of an upgrade, which has the repair budget. Among 3,240 peers, 2 of 256 groups therefore needed 10 minutes instead of one to protect an import.
The ledger has no time of a store, and does not know when the setting changed. So only a leader that has itself seen parity become possible has a backlog. The price is that an election within the first epochs of an upgrade lets that group encode at the pace of an import.

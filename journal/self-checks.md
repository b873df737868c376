# A peer checks itself

## Problem

A peer that could not dial, or whose file system was frozen or read-only, kept receiving, and `doctor` said ok. With one of 7 frozen, 16 of 72 stores failed after 30 s:
the peer answered pings, so the client waited for its whole timeout.

## Decisions

- **The checks are periodic.** At a 10-minute epoch an empty peer has no handoff to learn from. A write and a TCP connection every 10 s find these faults in 8 to 20 s.
- **A failed dial counts only against a peer that answers a ping.** Without that rule the first seed of the split test reported a fault. Dials are repeated after the ping,
  and overlapping streams count once, because a split may end in between; those two rules are reasoned, not measured.
- **Senders do not rely on the announcement.** Without the client's own limit of 6 s, a store in the simulator still failed. The client applies it once in a store,
  and a holder doubles its limit with each failure, so that an archive of slow disks still makes progress.
- **A faulty peer keeps rotating, but does not evacuate**, unless its disk damages copies. One that cannot write cannot wipe, and one that cannot dial cannot send.

## What the random faults found

A copy whose keys a read-only disk had refused was later needed for a rescue, could not be read, and counted as damage that the volunteer had to clear.
A failed write no longer counts.

# `salvage` reported 0 documents after its source had restarted

**Found by** an independent tester of the operator's commands, on real processes.

**How it showed.** The documents were salvaged, but the result counted only those since the restart.

**Cause.** The peer's counter is in memory.

**Fix.** The command adds up the increases of that counter. It can still miss the handoffs of the half second before a restart. Its exit code depends on the records, not on this count.

**Cost.** None.

**Test.** None: the count is not exact, so a test could assert no value.

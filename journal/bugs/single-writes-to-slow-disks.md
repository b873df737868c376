# Open: large single writes to slow disks fail

- **Found by:** The simulator.
- **Symptom:** Of 25 writes of 8 MB to disks of 1 MB/s, 5 fail.
- **Tried:** [The priority of awaited derivations](import-starved-single-writes.md), which left it failing. No bulk work runs here.
- **Cause:** Four of the five end because their group's majority does not answer within 2 s. Probably the witness logs wait behind the 22 MB of rows that one encoder writes. A fix would have to divide that write, or spread a stripe over several encoders.
- **Test:** `TestKnownIssueSingleWritesToSlowDisksWaitTooLongForParity`

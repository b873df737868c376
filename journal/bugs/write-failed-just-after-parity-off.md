# A write failed just after `parity=off`

- **Found by:** `TestRunningClientWaitsOnceParityIsOn`, which failed in 5 of 57 runs, and in none of 40 after the fix.
- **Symptom:** A `put` with a timeout of 10 s was refused for lack of parity, although parity was off.
- **Cause:** A leader that has never had the setting on waits 10 s before it logs `IsOff`, and meanwhile stages stores but encodes none. It noted the setting only at its ticks, so an order within the first 500 ms of its term counted as older than that term.
- **Fix:** It also notes the setting when its term begins.
- **Limit:** Under a leader that is elected between the order and the policy's entry, writes still wait for those 10 s.
- **Test:** `TestParityOffTakesEffectAtOnceBeforeTheFirstTickOfALeader`.

# Three errors gave wrong or no advice

- **Found by:** Independent testers of the operator's tools and of the core, on real processes.
- **Symptom:** After a killed `join`, `join` said to run `peer`, and `peer` to run `join`. `keys restore --contact` with a clock two days behind blamed the wire version. JSON errors lacked the documented field `next_step`.
- **Cause:** Each message named only its usual cause, and an empty field was omitted.
- **Fix:** `join` tells a directory without an identity from a peer's. A failed discovery also names the clocks, because a peer rejects every wrong caller alike. `next_step` is always present, and may be empty.
- **Cost:** None.
- **Test:** `TestJoinExplainsTheFilesOfAnInterruptedJoin`. The text of the discovery error has none.

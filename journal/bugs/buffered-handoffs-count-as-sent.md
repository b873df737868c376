# A handoff in the kernel's buffer counted as sent

- **Found by:** Independent testing of volunteers' links.
- **Symptom:** Peers with 400 kbit/s raised their estimates to 2 to 4 times their links, ran 10 to 16 handoffs at once, and held documents beyond the grace period. It needed parity, whose placement classes make handoffs small.
- **Cause:** A stream below 64 KiB had no pacing and took written bytes for delivered ones. A late stream has no rate limit, and so did not wait for its buffer to empty before the next one started.
- **Fix:** Every handoff reads its progress from the kernel, and counts as sent only once the kernel has no unsent byte. The estimates then stayed exact, with at most 3 handoffs at a time.
- **Cost:** A few system calls for each handoff.
- **Test:** `TestSmallStreamWithoutARateCountsNoBufferedBytesAsSent`
- **Open:** The group's check of stripes can leave only slow peers as receivers, and a sender then takes one however late it is. Holds reached 86 to 88 s against a bound of 85, and about 20 s without that check, apart from one 4 MiB chunk whose way to a slow peer did not repeat. `TestKnownIssueSpreadOfStripesOverloadsSlowUplinks` shows it.

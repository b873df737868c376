# A read outlasted its timeout while it pinged an absent holder

- **Found by:** Seed 309 of `TestLastingFaultSeeds`, once the restart rule had changed its schedule.
- **Symptom:** A read with a timeout of 20 s was refused after 21 s. It had found its group after 16 s.
- **Cause:** The reads of an absent holder share one ping of up to 5 s, and checked their own deadlines only after it.
- **Fix:** Each such read ends at its deadline.
- **Cost:** None.
- **Test:** `TestLastingFaultSeeds`, whose clients check the duration of every read.

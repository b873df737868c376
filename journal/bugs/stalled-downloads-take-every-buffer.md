# 128 stalled downloads blocked the other large reads of a holder

- **Found by:** A reading of the code, confirmed on real processes.
- **Symptom:** Beside 150 stopped readers, another read took 25 s. In the test, the 129th read began after 30 s.
- **Cause:** Large reads have 128 slots, which bound the memory, and a stalled one kept its slot for 30 to 60 s.
- **Fix:** A read that gets one of the last 32 slots has a stall timeout of 1 s, so stalled readers keep at most 96. The holder need not tell a stalled reader from a slow one: either resumes at its offset.
- **Cost:** Beside 96 large reads, a reader that takes no byte for 1 to 2 s must connect again.
- **Test:** `TestManyStalledDownloadsDoNotBlockLargeReads`, on real processes. It replaces a case in the simulator, which has no socket that could time out.

# A bulk read waited for one slow holder at a time

- **Found by:** An independent tester of the fix for slow downlinks, on real processes.
- **Symptom:** `verify` of 4,000 documents of 40 KB on 20 holders with 4 Mbit/s each took 239 s. The fullest holder needed 21 s.
- **Cause:** The download window took the time of a whole batch for a queue on the client's downlink, and stayed at its minimum. And an import gives consecutive batches to one holder, so they took all of the window.
- **Fix:** A batch counts until its first document, which alone gave 151 s. With at most two active batches for each holder it took 72 s, in a run whose fullest holder needed 37 s. One run each.
- **Cost:** Behind one downlink of 2 Mbit/s, documents of 40 KB took 69 s before and after, and those of 2 KB 71 and 72 s. One holder has at most 2 MiB of small documents in flight, instead of 16.
- **Test:** `TestBulkReaderDoesNotWaitForOneSlowHolderAtATime`.

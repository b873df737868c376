# `verify` of a large document outlasted its timeout

- **Found by:** Independent testing of large documents.
- **Symptom:** With `--timeout 2s` and a dead link, it ended after 35 s for 1.5 GiB, and would have taken 23 minutes for 64 GiB.
- **Cause:** After one failure it tries every other chunk, to name the unreadable ranges. That pass had no deadline.
- **Fix:** It stops once neither a byte nor a final answer has arrived for the timeout, and says how many chunks are unchecked.
- **Cost:** None while any holder answers.
- **Test:** `TestVerifyOfManyChunksStopsOnADeadLink`.

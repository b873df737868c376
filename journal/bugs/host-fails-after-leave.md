# `host` and `dev` started no peer after one had left

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** The other peers of the machine stayed off, with their documents.
- **Cause:** A peer that has left refuses to start, and one failed start ended all.
- **Fix:** Both commands skip such a peer, and say so.
- **Cost:** None.
- **Test:** `TestHostAndDevSkipAPeerThatHasLeft`.

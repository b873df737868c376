# `get` and `put` on a FIFO ignored the timeout and signals

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** Both ran on after `--timeout` and SIGTERM.
- **Cause:** The open blocked.
- **Fix:** `OpenInterruptibly` observes both.
- **Cost:** The other end must open the FIFO within `--timeout`.
- **Test:** `TestFIFOWithoutACounterpartTimesOut`.

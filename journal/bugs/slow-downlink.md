# A client's own downloads made listings and reads fail on a slow link

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** At 2 Mbit/s, `ls` never completed and `verify` failed a third of the documents. At 8 Mbit/s a repeated import called healthy holders unreachable.
- **Cause:** 16 to 256 pages and 64 documents were requested at once, and the pings waited behind them.
- **Fix:** Pages, batches and documents each have a window, which shrinks when a first reply takes over 1 s, and starts again after a pause. One window for all failed: 64 nearly empty pages opened it, and 7 of 120 reads then timed out. A download that leaves the link idle loses its slot. For 10 s after a window has shrunk, a failed ping does not end a check. Without that, the import still called 28,074 of 128,000 documents unreadable, because one connection can stall for 5 s on a lossy queue. Repeating the ping instead failed in 6 of 8 runs: after one failure the client waits for a ping only briefly.
- **Cost:** A client starts with two downloads, and doubles that in each round.
- **Test:** `TestDownloadsDoNotQueueOnASlowLink`, `TestStalledDownloadsDoNotBlockOthers`.
- **Found in the first fix** by an independent tester: Each idle second doubled the window, so an outage of 4 s flooded the link. An idle slot no longer grows it, and a download counts again from its first reply. `TestOutageDoesNotMultiplyTheDownloads`.
- **At 256 kbit/s:** Another tester saw `verify` fail up to 5 of 16 documents of 100 kB at 256 kbit/s, and none at 512. In one run beside 100 stalled downloads it failed up to 8, probably through the holder's short timeout for its last slots.
  The window grew until a download took three times as long as the fastest, which was 4 s. Handshakes then timed out on the full queue.
  It now grows only while each download gets 16 KiB/s (`TestWindowDoesNotGrowOnAVerySlowLink`). No window suits every link, so `verify` and `export` also repeat refused reads at their end, one at a time (`TestVerifyRepeatsTheReadsThatFailedBesideOthers`).
  They first check all those holders at once, so absent ones cost one more timeout in all, and they stop after three refusals in a row. A `BulkReader` of the Go package leaves the repetition to its caller.
- **Result:** Of six clients at 256 kbit/s, all failed 3 to 8 documents before, and none fails now, nor in exports of 15 kB and 300 kB documents. At 128 kbit/s five passed, and the script's limit of 180 s ended the sixth.
- **Found in that fix** by an independent tester: An interruption dropped the deferred failures, and the summary said "0 unreadable". They are now reported with their first error (`TestInterruptedVerifyReportsTheReadsThatHadFailed`).

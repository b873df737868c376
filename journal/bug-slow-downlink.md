# A client's own downloads made listings and reads fail on a slow link

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** At 2 Mbit/s, `ls` never completed and `verify` failed a third of the documents. At 8 Mbit/s a repeated import called healthy holders unreachable.
- **Cause:** 16 to 256 pages and 64 documents were requested at once, and the pings waited behind them.
- **Fix:** Pages, batches and documents share one window for each client, which shrinks when a first reply takes over 1 s. A download that leaves the link idle loses its slot. A ping that fails while the window shrinks is repeated. With a limit of 2 s and no such repetition, the import still called 28,074 of 128,000 documents unreadable.
- **Cost:** A client starts with two downloads, and doubles that in each round.
- **Test:** `TestDownloadsDoNotQueueOnASlowLink`, `TestStalledDownloadsDoNotBlockOthers`.

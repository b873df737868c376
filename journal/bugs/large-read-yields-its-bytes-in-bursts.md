# A large GetObject timed out on a slow downlink

- **Found by:** Independent testing of large documents.
- **Symptom:** At 2 Mbit/s the aws CLI got bursts of 50 MiB with minutes of silence between them, and failed with "Read timeout".
- **Cause:** Twelve chunks share the link and end together, and the reader waited for the whole of the next one.
- **Fix:** It yields each authenticated package of 64 KiB as it arrives.
- **Cost:** One wake-up for each package while the consumer is ahead.
- **Test:** `TestFetchedChunkYieldsItsBytesAsTheyArrive`.

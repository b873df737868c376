# A disk that reads slowly could receive no large document

- **Found by:** An independent tester of the core, by reading the code, and then a run on real processes.
- **Symptom:** The only receiver's disk read 6 MB/s. A `put` of 250 MiB failed after 69 s, and a peer in danger still had that document after 180 s.
- **Cause:** The receiver read the whole document back after its last byte. The sender saw no progress for that time, and cancelled the stream.
- **Fix:** The receiver reads back after each periodic fsync, so that one pause covers about 17 MiB. The `put` takes 48 s, and the handoff 47 s.
- **Cost:** The stream of a large document pauses for those reads. A write that damages an earlier part of the same document is found only at the next read.
- **Test:** `TestLargeObjectIsReadBackWhileItArrives`, `TestDamageInAnyPartOfALargeObjectFailsItsBatch`.

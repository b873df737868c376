# A read waited for a slow holder although decoding was faster

- **Found by:** Independent testing of placement.
- **Symptom:** A large document took 19 s beside one holder with 2 Mbit/s, and 0.4 s once that holder was dead.
- **Cause:** A read considered decoding only until its holder's header had arrived.
- **Fix:** After 3 s of waiting for a body below 256 KiB/s, whose rest would take over 9 s, the read decodes on trial. It returns to the holder unless that doubles the rate, and if the decoder fails or is late.
- **Cost:** A client cannot tell a slow holder from its own slow link, so a slow reader wastes a trial of up to eight streams. A client runs one trial at a time, and none for 5 minutes after a failed one.
- **Test:** `TestReadDecodesBesideASlowHolder`: 3.4 s instead of over 100.

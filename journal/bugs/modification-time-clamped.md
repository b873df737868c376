# Modification times outside 1678 to 2262 changed silently

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** Files of 1650 and 2300 came back with the years 1677 and 2262.
- **Cause:** `time.Duration` and `os.Chtimes` count nanoseconds in 64 bits.
- **Fix:** The time is encoded exactly, and set with `utimensat`.
- **Cost:** None.
- **Test:** `TestTreeKeepsModificationTimesOfOtherCenturies`.

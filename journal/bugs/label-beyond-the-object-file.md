# A label far beyond the object file made the store refuse every batch

- **Found by:** `FuzzOpen`, within seconds of a run with `-fuzzminimizetime 1x`. Without that flag, minimizing left it 13 executions in a minute.
- **Symptom:** With one label whose checksum was valid and whose offset exceeded the largest file, each batch failed with "file too large".
- **Cause:** The space up to that label was set aside, so allocations began after it.
- **Fix:** Whole pages beyond the end of the file are free, since they have no bytes to keep.
- **Cost:** None.
- **Test:** The third seed of `FuzzOpen`.

# A suspended `import` reported that healthy groups had no majority

- **Found by:** A reading of the code, then shown on real processes with SIGSTOP for over 100 s.
- **Symptom:** 1,135 of 1,500 files failed with `no_majority`.
- **Cause:** The timeout of each listing had passed during the suspension.
- **Fix:** A query whose timeout is noticed over 2 s late starts again once.
- **No wrong answer:** Three imports that were suspended at other moments counted exactly the documents that `verify` then found. Two failed their running stores with exit code 4, "no progress for its timeout", which is true, and a second run stored the rest. `export`, `verify` and `get` succeeded.
- **Cost:** Such a query can take one more timeout.
- **Test:** `TestSuspendedImportRepeatsItsLookup`.

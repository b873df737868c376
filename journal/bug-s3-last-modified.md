# `Last-Modified` went backwards

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** A stale 304.
- **Cause:** A repeated stream kept the time of the first.
- **Fix:** Each further stream renews the time.
- **Cost:** The object is hashed again.
- **Test:** None in the repository. The case that showed it passes on real processes.

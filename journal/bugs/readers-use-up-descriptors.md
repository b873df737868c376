# Readers used up a peer's descriptors, and it announced danger

- **Found by:** Independent testing of resource limits.
- **Symptom:** Under a hard limit of 1,024 descriptors, 3,000 readers made a peer announce danger, an unwritable disk and failing dials.
- **Cause:** The limits of accepted connections ignored `RLIMIT_NOFILE`, and `EMFILE` counted as an unreadable state file.
- **Fix:** Accepted connections leave three eighths of the limit, or at most 512 descriptors, to files and dials. A lack of descriptors keeps the announced state.
- **Cost:** Under a limit of 1,024 a peer accepts 560 connections, and under 4,096 it accepts 3,136.
- **Test:** `TestConnectionsLeaveDescriptorsForTheStateFile`

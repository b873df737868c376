# `alert --domain` succeeded without a holder that had been away for a week

- **Found by:** An independent tester of the operator's tools, on real processes with shifted clocks.
- **Symptom:** The command exited with 0, even with "Alerted 0 peers". `status` showed only empty disks, and no `evacuation_blocked`.
  If the holder returned with another address, it was not alerted, and `--wait` exited with 0 beside all its copies.
- **Cause:** An expired record has no domain. The command asked the groups for it only to validate the name, and discarded the holder that it found.
- **Fix:** If any record has expired, the command asks the groups after its first order, and a second order names their holders of the domain by ID. `--wait` tracks them by ID too, also if they return in another domain.
  If a group cannot answer, the exit code is 4.
- **Cost:** One request to each group in such an archive. Only `--wait` reports an expired peer whose domain no group knows.
- **Test:** `TestDomainAlertNamesAnExpiredHolder`.

# `restic init` during an outage added a key file to an existing repository

- **Found by:** An independent tester of the S3 gateway, on real processes with restic 0.14.
- **Symptom:** The command failed, and 5 of 12 repositories then no longer opened.
- **Cause:** restic takes a failed HeadObject of `config` for an absence, and stores a new master key before [the refused `config`](restic-init-replaces-config.md). It later uses the first key file that the password opens.
- **Fix:** A key file gets 409 while the caller's last HeadObject of `config` has failed. Every command of restic repeats that lookup.
- **Limit:** The gateway process must have seen the failure.
- **Test:** `TestResticInitAddsNoKeyAfterAFailedLookup`.

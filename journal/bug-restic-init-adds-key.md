# `restic init` during an outage adds a key file to an existing repository (open)

- **Found by:** An independent tester of the S3 gateway, on real processes with restic 0.14.
- **Symptom:** The command failed, and 5 of 12 repositories then no longer opened.
- **Cause:** restic takes a failed HeadObject of `config` for an absence, and stores a new master key before [the refused `config`](bug-restic-init-replaces-config.md). It later uses the first key file that the password opens.
- **Open:** A rule was built that refuses a key file while the caller's last HeadObject of `config` has failed. All 6 repositories then opened. It was left out, because it is one more guard for a single client, and deleting the file repairs the repository.
- **Test:** `TestKnownIssueResticInitAddsAKeyAfterAFailedLookup`.

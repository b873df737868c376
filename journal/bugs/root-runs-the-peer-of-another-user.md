# After `sudo custody host`, the peers' user could not start them

- **Found by:** An independent tester of the [earlier fix](root-creates-unwritable-entries.md), as a lead. A reading of each place that creates a file found the other cases.
- **Symptom:** `DIR/logs` belonged to root. So did a first register of credentials beside a user's profile, and a cache directory in that user's home.
- **Cause:** Only the entries of a data directory were returned to its owner. By reading, the same applied to `DIR/founded`, to a directory that `--rejoin` added, and to the files of a killed peer.
  Root's peer also kept its volatile watermarks in root's directory, so the user's became outdated, and would have accepted a backup from before root's run.
- **Fix:** `peer`, `host` and `dev` refuse root before they create anything, if a peer's `identity.toml` belongs to another user. The register gets the owner of its directory, and root uses no cache in another user's home.
  `sudo custody danger`, `doctor` and `renew` work as before. An output file or a new archive belongs to whoever creates it, as with any program.
- **Rejected:** Changing the owner of the logs. That leaves the killed peer and the watermarks.
- **Cost:** A service that runs as root on a user's directory needs one `chown` before the upgrade.
- **Test:** `TestRootLeavesNothingUnusableInTheArchiveOfAnotherUser`.

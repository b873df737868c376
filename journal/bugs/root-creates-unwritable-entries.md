# A command of root left entries that the peer's user could not open

- **Found by:** A reading of the code.
- **Symptom:** After `sudo custody danger`, `doctor --clear-damage` or `renew` on an emptied disk, `copies`, `witness` and `lock` belonged to root, so the peer could not start.
- **Cause:** The [earlier fix](root-leaves-unreadable-damage-record.md) covered only two files.
- **Fix:** When root locks or unlocks a data directory, its entries get the owner of the directory, if that user also owns `identity.toml`. No link is followed, and a file with a second name keeps its owner.
- **Cost:** None. Root [cannot run the peer itself](root-runs-the-peer-of-another-user.md).
- **Test:** `TestLockOfRootLeavesEveryEntryToTheOwnerOfTheDirectory`.

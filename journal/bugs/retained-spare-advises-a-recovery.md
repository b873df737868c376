# A volunteer whose spare awaited a verification was told to have a recovery finished

- **Found by:** An independent tester of the [verification before a wipe](damaging-disk-checks-no-other-copy.md), on real processes.
- **Symptom:** `danger --wait` advised `recover-group` for a healthy group, while the spare waited for an absent holder with a damaging disk.
- **Cause:** The leader answers `CopyStatusUnknown` in both cases, and the message named only one.
- **Fix:** The message names both causes, each with its remedy.
- **Cost:** None. The peer still cannot tell which one applies.
- **Test:** `TestUndecidedOutlookNamesBothRemedies`.

# A profile with a wrong sealing key answered "not found", and broke listings

- **Found by:** An independent tester of access control.
- **Symptom:** One wrong digit made every name absent, and one store with it hid the rest of its group from every listing.
- **Cause:** Nothing checked the key, and one unreadable record failed its page and group.
- **Fix:** A profile has the comment `sealing_key_check`. It was a key at first, and an independent tester showed that earlier releases then refuse new profiles and backups. A listing reports an unreadable record by its ID, delivers the rest, and is incomplete.
- **Cost:** A profile that an earlier release wrote is unchecked until `renew` or `invite` writes it again.
- **Test:** `TestParseRefusesAChangedSealingKeyOrGroupCount`, `TestUnreadableRecordHidesNoOtherDocument`.

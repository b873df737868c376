# A profile with a wrong sealing key answered "not found", and broke listings

- **Found by:** An independent tester of access control.
- **Symptom:** One wrong digit made every name absent, and one store with it hid the rest of its group from every listing.
- **Cause:** Nothing checked the key, and one unreadable record failed its page and group.
- **Fix:** A profile has the comment `sealing_key_check`. It was a key at first, and an independent tester showed that earlier releases then refuse new profiles and backups. A listing reports an unreadable record by its ID, delivers the rest, and is incomplete.
- **Earlier profiles:** They have no such comment. The client compares their group count with the peers' routes, and looks for one name that their key opens. `renew` and `invite` at first added a valid check to a wrong key;
  now only an administrator whose own key is confirmed adds one.
- **Left open at first:** A wrong key that has stored a document, under an earlier release or in an empty archive, opens a name too. An earlier archive has no record of which key is its own, so the two cases are symmetric. [A signed check](../signed-key-check.md) has since ended that.
  Following the majority of the names was rejected: a depositor could then lock out every intact profile.
  Refusing a key beside any name that it cannot open was built. The wrong answer ended, but the intact earlier profiles exited with 2 as well, including the administrator's, without which none can be renewed.
  Each check also had to list every group, which failed `TestProfileCheckAsksFewGroupsWhileRepliesAreLate`.
- **Regression:** The search at first asked all groups after 250 ms. An independent tester showed that their replies made a `get` fail at 256 kbit/s. It now starts with two requests, and the cache keeps its result
  (`TestProfileCheckAsksFewGroupsWhileRepliesAreLate`). That tester also showed that `status` and `audit` skipped the check of the group count.
  A further tester filled that window with groups that had no majority. It now keeps doubling while nothing answers (`TestSearchPassesItemsThatNeverAnswer`).
- **Cost:** The first connection with an earlier profile lists groups until it finds a name, and each one does in an empty archive. It fails if that outlasts the timeout. If the archive has only names under a wrong key, intact earlier profiles are refused until the wrong one deletes them.
- **Test:** `TestParseRefusesAChangedSealingKeyOrGroupCount`, `TestUnreadableRecordHidesNoOtherDocument`, `TestProfileWithoutAKeyCheckIsComparedWithTheArchive`, `TestWrongKeyWithADocumentAnswersNoNotFound`.

# A restored leader of an earlier release has a foreign copy wiped (open)

- **Found by:** An independent tester of [the history IDs](late-holder-wipes-foreign-copy.md), on real processes.
- **Symptom:** Every witness was restored, and the one on `71a83a0` led. An upgraded holder wiped the only copies of 5 lost stores, although they had history IDs.
- **Cause:** That leader ignores the origins in a check.
- **No rule on the holder can do better:** A holder stores a document and stops. In one execution the document is deleted. In the other, the witnesses are restored and take as many entries. The earlier leader's reply is the same in both. A holder that refused it would keep every deleted copy, and could not become safe, in each group that an earlier release leads.
- **Test:** `TestKnownIssueRestoredLeaderOfAnEarlierReleaseWipesAForeignCopy`.

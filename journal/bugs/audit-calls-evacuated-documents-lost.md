# `audit` reported documents as lost whose holder had left while it ran

- **Found by:** An independent tester of the operator's tools, with 40,000 documents and an administrator on a 4 Mbit/s link.
- **Symptom:** It named up to 1,937 intact documents as lost after a `leave`, or as stranded after a clean stop.
- **Cause:** It read a record again if the holder lacked the copy, but not if the holder did not answer.
- **Fix:** It reads those records again too, and follows the ones that have moved. A document is lost only by a record that was read after the retirement of its holder was known.
- **Cost:** One request for each stranded document, unless its holder was absent or retired when the audit began.
- **Test:** `TestAuditFollowsDocumentsThatLeaveASilentHolder`.

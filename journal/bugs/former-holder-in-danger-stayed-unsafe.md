# A former holder in danger stayed unsafe while other holders were away

- **Found by:** Independent testing under overload, as a regression of [the fix that keeps a last copy](former-holder-wiped-the-last-copy.md).
- **Symptom:** A peer returned after its documents were rebuilt, while 5 of 14 peers were switched off. `danger --wait` timed out after 60 s with 45 documents on the disk. With parity off, one absent holder sufficed.
- **Cause:** A former copy without proof of another one could only wait. An overdue verification led to a rescue only for the copy of an aborted handoff.
- **Fix:** An evacuating peer rescues its former copy once the recorded one has been unverified for 10 s. The commit checks the digest and replaces the record, so there is one recognized holder. The absent holder then counts as a former holder until it has confirmed its wipe. A peer that does not evacuate still waits.
- **Cost:** The evacuation takes those 10 s and an upload, and the absent holder is reported unsafe until it returns. The first rescue starts beside the verification of the shards, so it may move a document that was decodable. Both ledger rules need format version 2; before `upgrade finalize` the peer still waits, and its outlook names that command.
- **Test:** `TestFormerHolderInDangerRescuesADocumentWhoseHoldersAreAway`, `TestAdmittedFormerCopyIsRescuedOnlyFromFormatTolerance`.

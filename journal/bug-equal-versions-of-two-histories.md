# Open: a recovery loses one of two contents with the same version

- **Found by:** `TestDivergedHistorySeeds`, when a witness handed off a copy after the recovery.
- **Symptom:** Two histories had each acknowledged a store of one object at the same position, with different contents. Both copies outlasted the recovery, and one was wiped after the first handoff of the other.
- **Cause:** A copy is named by its object, transfer and version, which were all equal. `adoptCopies` ignores the second digest, and both holders get the same status: current, and then obsolete. The seeds leave rotation paused, which hid this.
- **Tried:** Nothing was built, for lack of time. Kept versions, their IDs and `CheckCopies` would need the digest, which changes the ledger's format.
  Merely never calling that copy obsolete would leave one that can be neither saved, discarded nor evacuated.
- **Cost:** None.
- **Test:** `TestKnownIssueEqualVersionsOfTwoHistoriesLoseOneCopy`.

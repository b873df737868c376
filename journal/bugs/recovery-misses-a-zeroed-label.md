# A recovery without a ledger finished beside a label that read as zeros (narrowed)

- **Found by:** A reading of the code, shown in the simulator and on real processes.
- **Symptom:** The document was "not found", and its holder released the bytes. When the label read correctly again, the only copy was gone.
- **Cause:** The holder's listing counted as complete, because a slot of zeros could be a free one of an earlier release.
- **Fix:** The file `copies/marked` records that [every free slot has had its marker](upgraded-peer-keeps-unmarked-slots.md). A peer with that file and an unverified slot does not count as asked, like one with a damaged label.
  The group then confirms no absence, and the peer keeps the bytes. `doctor --clear-damage` removes the file.
- **Cost:** A copy of a data directory that fills the holes of the label file also has slots of zeros, and so does a downgrade. If such a peer starts while a group is lost, the recovery waits for `doctor --clear-damage`.
  An independent tester pointed out that a file system which reports no hole of 4 KiB would do that to every peer. A probe now leaves such a store unmarked (`TestStoreIsNotMarkedIfItsFileSystemReportsNoHoles`, with a stub).
- **Open:** A store that has not been marked yet. `TestKnownIssueRecoveryWithoutALedgerReleasesTheBytesOfAZeroedLabel` runs that case. Its files and all ledgers read exactly like those of a peer that wiped the copy under an earlier release, so a rule refuses both or neither.
  Refusing both was built: in an archive that was upgraded while a group was lost, all 8 healthy peers then counted as damaged, and the group stayed closed. Every volunteer would have to run `doctor --clear-damage`, which also gives up the one real label.
- **Test:** `TestRecoveryWithoutALedgerWaitsForAZeroedLabel`, `TestRecoveryWithoutALedgerWaitsUntilAZeroedLabelIsReadOrCleared`, `TestZeroedLabelOfAMarkedStoreIsDamageUntilItIsCleared`.

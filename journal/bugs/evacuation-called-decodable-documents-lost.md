# An evacuation said "Waiting will not help" while parity was rebuilding

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** `danger --wait` and `leave` exited with 1 and advised switching off. The damaged documents were rebuilt, and the disk was empty, seconds later.
- **Cause:** They ended once only damaged copies remained. The holder did not know which of those its group could decode.
- **Fix:** The answer to a check names the decodable ones, and an evacuating holder repeats that check. The commands and the volunteer's page keep waiting for them. `--discard-damaged` still erases them at once.
- **Cost:** One field in `CopyStatuses`, and one check every 4 s. The wait lasts for as long as no encoder is available.
- **Test:** `TestEvacuationWaitsForTheRebuildOfADamagedDocument`, `TestEvacuationEndsAtADamagedDocumentThatCannotBeDecoded`.

# A revoked peer without any copy never became safe

- **Found by:** The promise checker, in one run of `go test` on a busy machine.
- **Symptom:** `danger --wait` exited with 4 for bytes without a label, although every slot of the label file had its free marker.
- **Cause:** The peer had handed everything off within seconds of a restart, while the gaps of earlier wipes were still set aside, and was then killed. Bytes without any label counted as misread labels, and a rebuilt group vouches for no revoked peer.
- **Fix:** A revoked peer needs that assurance only if a slot is unverified or the label file is lost. Otherwise an answer from every group suffices.
- **Cost:** If the file system has dropped exactly the label pages in use, a revoked peer erases their bytes, whose keys are then gone.
- **Test:** `TestEmptiedPeerIsSafeAfterItsRevocationAndARecovery`.

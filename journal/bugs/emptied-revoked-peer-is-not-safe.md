# A revoked peer without any copy never became safe

- **Found by:** The promise checker, in one run of `go test` on a busy machine.
- **Symptom:** `danger --wait` exited with 4 for bytes without a label, although every slot of the label file had its free marker.
- **Cause:** The peer had handed everything off within seconds of a restart, while the gaps of earlier wipes were still set aside, and was then killed. Bytes without any label counted as misread labels, and a rebuilt group vouches for no revoked peer.
- **Fix:** A revoked peer needs that assurance only if a slot is unverified or the label file is lost. Otherwise each group's majority must confirm that no record or kept version names it.
- **A regression:** At first any answer sufficed. An independent tester gave the peer an outdated label page, and it erased a recorded copy.
- **Cost:** One appended field. With such a page, or a hole, a revoked peer erases the bytes of a copy that no group records there.
- **Related:** The same tester found an older loss: if another label is readable, the peer takes the bytes for a gap, and asks no group about them. [One rule](stale-label-page-loses-its-bytes.md) replaced that guess.
- **Test:** `TestEmptiedPeerIsSafeAfterItsRevocationAndARecovery`, `TestRevokedPeerWithOnlyFreeSlotsKeepsTheBytesOfARecordedCopy`.

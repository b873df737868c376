# A label that read as zeros lost its bytes on a peer that its group did not notify

- **Found by:** A reading of the code, and shown with a block device that returned zeros for one label sector.
- **Symptom:** A revoked peer handed off its other copies, erased the remaining bytes, and reported safe. When the sector read correctly again, its 10 documents were gone. In the simulator, a peer also released the bytes of a group that had no majority, or whose notifications did not arrive.
- **Cause:** A free slot was zeros too, so only a group's notification could reveal the label. The peer took silence for evidence once any one group had answered.
- **A failed first fix:** A revoked peer kept all unlabelled space. Then none with a gap between its copies became safe.
- **Fix:** A free slot has a marker in its last byte, which the two previous builds tolerate as one damaged byte. A reservation writes the markers of new pages, so an interrupted transfer leaves no zeros.
  A slot that is not valid, not marked and not in a hole is *unverified*. A revoked peer with one keeps its unlabelled bytes. Any other asks every group with `CheckCopies.RequestsNotification`, until the notification has arrived or no record names it.
- **Cost:** One more page write for each new label page, without an fsync. Slots that an earlier release freed are unverified, and so are holes after a copy that is not sparse.
  Such a start queries every group, and the peer is not safe while one has no majority, or if it is revoked, except by `--discard-damaged`. A leader of an earlier release ignores the request, so only its answer is awaited.
- **Limit:** [Wipes](wipe-overwrites-misread-labels.md) and [recoveries](recovery-releases-a-misread-copy.md) each needed a further rule.
- **Test:** `TestRevokedPeerKeepsTheBytesOfOneLabelThatReadsAsZeros`, `TestBytesOfAZeroedLabelStayUntilItsGroupHasListedItsCopies`, `TestNoBatchTakesTheBytesOfALabelThatReadsAsFree`.

# `danger --wait` said SAFE on a disk whose labels were unreadable

- **Found by:** A reading of the code.
- **Symptom:** A label file of zeros looked like an empty store, although the records still named the peer and the bytes were there.
- **Cause:** Only labels were counted. An emptied store truncates both files, so bytes without a label are evidence.
- **Fix:** A stopped peer with such bytes is not safe. A running one waits for the groups to name their copies, until 10 s after a group has answered it. If it has no label at all, every group must have answered.
  Always asking all 1,024 groups was rejected, because one group without a majority would keep every restarted volunteer from becoming safe.
- **A failed first fix:** It counted the 10 s from the start. An independent tester started such a peer offline, and it erased all 10 of its documents. Another lost 100 on a revoked peer, which no group notifies; one without any label now keeps its bytes.
- **Cost:** A peer that starts with copies cannot report safe in its first 10 s.
- **Test:** `TestDiskWhoseLabelsReadAsZerosIsNotSafe`, `TestOfflineStartKeepsBytesWhoseLabelsReadAsZeros`, `TestRevokedPeerKeepsBytesWhoseLabelsReadAsZeros`.

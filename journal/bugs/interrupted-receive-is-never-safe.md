# An empty peer that was killed in a transfer never became safe

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** Beside a group without a majority, or on a revoked peer, `danger --wait` gave wrong advice for ever, and `--discard-damaged` erased nothing.
- **Cause:** The check for misread labels takes the bytes of an interrupted stream for possible documents until every group has answered. The commands had no case for that, and the peer asked the groups one by one.
- **Fix:** `danger --wait` names the cause and the way out. `--discard-damaged` erases the bytes after 15 s, unless one more read finds a label. The peer asks 32 groups at a time.
- **Rejected:** A file that says "no label was written". If its removal were lost, a peer would erase documents after a misread.
- **Cost:** Without that flag such a peer is still not safe until every group answers, because its disk looks like one whose labels read as zeros.
- **Test:** `TestDiscardErasesUnlabelledBytesThatNoGroupCanJudge`.

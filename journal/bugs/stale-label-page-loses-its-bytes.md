# A holder erased the bytes of a copy whose label page read stale

- **Found by:** Two independent testers of the store, on real processes, each in the fix of the previous find.
- **Symptom:** A revoked peer erased a recorded copy after the salvage of its others. A recovery made any peer with such a page erase it. Both reported safe.
- **Cause:** A stale page has valid free markers. The holder guessed from the presence of another label that it had read all of them, and one caller passed that guess wrongly. A transfer at the quota took the bytes without any guess.
- **Invariant:** Bytes without a label are released only if the store has proof that it has read every label that it wrote, or if a majority of every group has confirmed that it lists no copy on this peer that the peer lacks.
- **Fix:** The proof is `copies/checksum`, and `Store.MayLackLabels` is the only test of it. `Holder.updateUnlabelledSpace` alone ends the retention, and `checkUnlabelledBytes` alone answers for a group.

| Path | What it obeys |
|---|---|
| The holder's timer, the last wipe, a wipe on a full file system | The retention |
| A batch that does not fit, and `GetAvailableBytes` | The retention, unless the checksum matches |
| Safe, `leave`, `alert --wait` and the metric of a running peer | `Peer.isEmpty`, which needs the release |
| Safe, of a stopped peer | An empty object file |
| `danger --discard-damaged` | Only the volunteer's order |

- **Further gaps that this closed:** A deposed leader answered alone. A peer that had not yet learnt of its revocation misread the answer. A running recovery did not count for a revoked peer, nor a pending transfer for any. One part of a notification passed for all.
- **Rejected:** Asking every group at every start, without a checksum. Every restarted peer has gaps, so none would become safe or reuse its space beside one unavailable group.
- **Cost:** One unsynced write of 8 bytes for each batch and wipe, one directory sync for each start, 4 KiB of the quota, and one appended field. None was benchmarked.
  A power failure invalidates the checksum, because a synced one would add an fsync to each transfer. The peer then asks every group, 2 a second. An [index of groups](../group-index.md) later ended its wait for the stopped ones.
- **Limit:** No group lists a spare, or a copy whose ledgers are all lost, so a stale page still loses those. A leader of an earlier release confirms nothing to an enrolled peer, which takes its answer and its notifications.
  A checksum that is exactly as stale as the labels passes for a proof, also after a downgrade. Only a notification then keeps the bytes.
  A fix for each of the three losses was built and dropped, because a healthy peer has the same files:

| Loss and its test | Attempt | Result |
|---|---|---|
| A spare: `TestKnownIssueStaleLabelPageLosesASpare` | Set `ChecksSpares` whenever `MayLackLabels` holds. | The spare stayed. After a power failure, a healthy peer was not safe while any document was lost: `TestRebootedPeerIsSafeBesideALostDocument` failed. |
| No ledger: `TestKnownIssueRecoveryWithoutALedgerReleasesTheBytesOfAStaleLabelPage` | Include `MayLackLabels` in `HasUnclearedLabels`. | The recovery waited for a healthy peer without a checksum, whose check waited for the group: `TestRecoveryWithoutALedgerAcceptsAHolderWithoutAChecksum` failed with exit code 4. |
| A stale checksum: `TestKnownIssueChecksumAsStaleAsTheLabelsPermitsAnOverwrite` | Accept no checksum as a proof. | The bytes stayed. After an ordinary restart, one missing copy blocked the space of all wiped ones: `TestMissingCopyDoesNotRetainTheSpaceOfWipedCopies` and three other tests failed. |

- **Narrowed:** A clean stop writes `copies/closed`, with the checksum and the label file's modification time. That record overrides `copies/checksum`, and labels that contradict it count as zeroed ones, also across restarts (`copies/mismatch`). None of the three losses then occurs.
  A healthy store cannot contradict it: `Close` writes none beside a running or failed write, `Open` durably removes it before the first write, and a write by an earlier release changes the time. It costs one small file at each stop, and one directory sync at the next start.
  The exception is a downgraded peer that loses power before its file system has saved the new time. It then needs `doctor --clear-damage` if a document or group is lost.
  An independent tester found that a repaired disk stayed damaged, because the first version of `copies/mismatch` expired with any write or copy. Its checksum now follows the writes, and a match ends the damage without being a proof.
  A crash during such a write, or the wipe of a label that only the stale page had, still leaves it to `doctor --clear-damage`: `TestKnownIssueKillDuringAWriteLeavesARepairedPageDamaged`. Each update is synced, after a power failure on real processes had lost one; no test in the repository covers that sync.
  Tests: `TestStaleLabelsAfterACloseAreDamageUntilTheyAreReadOrCleared`, `TestStaleLabelPageAfterACleanStopKeepsASpare`, `TestRecoveryWithoutALedgerWaitsForAStaleLabelPageAfterACleanStop`, `TestStaleChecksumAfterAClosePermitsNoOverwrite`, `TestHealthyStoreContradictsNoCloseRecord`.
- **What remains:** A kill, a power failure, and a label file that was replaced, which has another time, like one that an earlier release wrote. The three known issues run those cases. A clean stop usually hands all copies off, so it is the rarer case.
  After a kill, the record of the running peer is no evidence: a disk that was unplugged loses that unsynced write, and the boot ID stays.
- **Dropped:** A store that durably removes `copies/closed` before each write of labels, and syncs it again after the last concurrent one. `BenchmarkRotation/4KiB/batch=16` fell from 27,900–32,700 objects a second to 12,700–13,700, in three alternating runs on a loaded machine.
  `TestChecksumIsValidAfterAKillOrACloseButNotAfterAPowerFailure` failed: the record was a proof after a power failure. A disk that drops its last synced writes then returns an older record with the labels that it matches, and the peer would release recorded copies without asking every group.
  The record could count only as evidence of damage; that variant was not built. It would catch a single stale page, but not such a disk.
- **No fix:** A disk that has dropped all writes since some instant has the files that a healthy one has after a power failure at that instant. If no group lists the copy, a rule keeps the bytes of both or of neither.
- **Test:** `TestUnlabelledBytesStayExactlyWhileAGroupListsTheirCopy` runs 576 combinations of fault, state, recovery and restart; the previous holder and leader ended the retention in at least 130.
  Also `TestNoOperationReleasesTheRetainedBytesOfAMisreadLabel`, `TestDeposedLeaderReleasesNoUnlabelledBytes`, `TestIncompleteNotificationReleasesNoUnlabelledBytes` and `TestRevokedPeerKeepsTheBytesOfAStaleLabelPage`.

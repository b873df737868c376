# Review of the tests that changed

A reader who wrote none of them compared each modified or deleted test with its former version. Added tests and cases are not listed.
"Design" means a rule that was chosen before the fix: refuse rather than guess, the restart rule, the S3 placeholders, and that no pace may defeat a promise.

## Weaker, for a reason of the design

| Test | Change | Reason |
|---|---|---|
| `TestRcloneFindsAndRepairsLostDocuments` | HEAD answers 200, and `check --size-only` runs only for a lost document. | An unreachable document has its true size. `TestKnownIssueUnreachableDocumentHasItsTrueSize` runs the removed case. The test now also checks every placeholder field, `delete` and `dedupe`. |
| `TestAWSCLIKeepsOriginalsAndRepairsLostDocuments` | Beside an unreachable holder, `sync --delete` need not fail, and the repair follows a revocation. | The same. The originals must still be intact, and a download into an empty directory must still fail. |
| `TestNotModifiedNeedsNoHolder` | The gateway answers 503, not 304. | A client takes 304 for proof of an intact copy. The Go package's half is unchanged. |
| `disk_loss.go`, `faults.go`, `host.go` of the simulator | After the faults an administrator admits replicas that wait only for the lost disk. | The restart rule. For safety it is stricter: the restart every 19 s is gone, so the seeds reach the rollback. Any other wait fails the run. |
| The same, in seeds that destroy disks themselves | A power failure keeps the volatile watermark. | They inject what they did before, but **no random seed combines a reboot with a recovery.** |
| `runPausedScript`, and the start of the test archive | They wait until every replica is trusted. | A new group needs each bootstrap member once. The simulator's wait is bounded by 15 s, and no assertion changed. |
| `TestOnlyALoadThatNeedsItCausesAMeasurement` | The small load has 1 MiB, not 4.4 MB. | An unknown rate is not an unlimited one, so the larger load now needs a measurement. |

## Weaker, and tied to a known issue

| Test | Change | Verdict |
|---|---|---|
| `TestLastingFaultSeeds`, which is new | It was capped at 8 failing receivers after seeds failed. The cap is gone. The oracle instead allows the uplink time of the first stream to each failing receiver, also after a seed failed. | Accepted. A second stream to that receiver is not excused, the 60 s grow only if those streams and the holder's bytes need over 30 s, and `TestKnownIssueManyFailingReceiversUseUpTheGracePeriod` is strict. With the cap at 11, 400 runs had passed. |

## Weaker without a reason, and restored

| Test | Change | Now |
|---|---|---|
| `TestSlowRepliesSpreadAnEvacuationWithinItsLimit` | It used `leaving` instead of `danger`, so nothing bounded danger under slow replies. | It has both, and danger has lower maxima than before. |
| `TestAbsentPeerWithoutDocumentsCausesNoWarningAndNoWait` | It waited for four voters before it stored. | The wait is removed, since the archive now starts trusted. The original passed 12 of 12 runs at a load average of 90. |

## As strict or stricter

| Test | Change |
|---|---|
| Every recovery test in `test`, the simulator and the checker | They pass `--accept-lost-writes`, which selects the former behaviour. Others check the refusal without it. |
| `TestReadBackBudgetSamples…`, both deleted | The sampler is gone. `TestBatchFailsOnlyIfTheDeviceKeepsReturningWrongBytes` covers the read-back. |
| The simulator's streams | A stream of up to 64 KiB arrives although its sender is paused again, as from a socket buffer. This followed a failure of `TestStarvedCPUsCause…`, whose assertions are unchanged: the model was wrong. |
| The simulator's disks and links | Running streams reserve space, and reads count as served bytes, as on real peers. |
| `restartOnImage` | It reboots, which is the harder case. `TestRestoreWithoutReboot…` has the other. |
| `TestEveryOrderOfEvidenceGivesTheVerdictsOfTheReference` | The reference also withholds a store whose precondition fails in the freshest log. |
| The other ledger, format and window tests; the mocks of the dashboard, recovery and checkpoints | New parameters, methods and digests; the same assertions. |
| `TestRecoveryKeepsUnappliedDeleteOfUnappliedStore`, `TestOverwriteOnSameHolderKeepsDeadline`, `TestPeerLogRedactsAddressesInErrors`, `TestMetricsIncludeEveryAlertRuleInput`, the dashboard's token test | Further assertions. |
| `TestRolledBackPeerRaisesItsRevision`, `TestRevisionRisesDespiteClockStepAndLostFile` | A revision must rise by more than 1. |
| `TestFullQueueDropsAndPreservesOrder` | A peer sends the message that a client may no longer send. |
| `TestClientReachesOutboundOnlyPeerThroughEitherRelay` | No timer starts the second relay. A new test covers that timer. |
| `TestVerdictSeparatesLostStrandedAndSlowDocuments` | One input has the current time; the same verdicts. |
| `TestEveryCallIsRefusedIfItCannotProceed` | Only the new `ResolvePut` expects an unknown outcome. |
| `TestBundleCreatesReplicasOnlyOnce`, `TestHostsRunTheirSharesOfABundle` | They use `--create-only`, and also require the refusal without it. |
| `TestSecondPeerOfOneInvitationStops`, `TestOutboundOnlyPeerIsUniqueAndRenewable` | Their helper takes the same cause as a parameter. |
| `TestImportRepairsADocumentThatVerifyHasJustReportedAsLost` | It no longer waits before the restart. |
| `TestDownloadThatTheHolderEndsEarlyHasNoContinuation` | One more case is refused. |
| `TestSlowPeerSendsLargerDocumentsWithoutRestarts` | Its overwrites are restored. |
| `TestPeerCostDoesNotGrowWithThePopulation` | Unchanged at the time of this review, and its first workload is an expected failure. |
| Six mutations with another file, text or test | Each plants the same bug, and must still be caught. |
| Skips | They fail with `CI=true`. |
| `TestKnownIssueRcloneSkipsALostDocument…`, `TestKnownIssueGatewayForgetsAFailedListing`, `TestKnownIssueNewWitnessKeepsItsGroupInAPause` | They follow their issues. Each part that was fixed has an ordinary test. |

## Changed with the later fixes of the operator's commands

Their author lists these.

| Test | Change | Reason |
|---|---|---|
| `TestKnownIssueBundleHasTheKeysOfOtherMachines` | It became `TestMachineNeedsOnlyTheBundleAndItsOwnKeyFile`. | Fixed. |
| `TestMachineDirectoryHasOnlyTheKeysOfItsPeers`, `TestCreateArchiveKeepsArchiveThatThePathDenotesIndirectly` | They read, and expect, `founders.keys`. | The keys have moved there. |
| `TestKnownIssueRevokeBesideAnEarlierReleaseVoidsOrdersBeyondASplit` | It became `TestRevokeBesideAnEarlierReleaseVoidsNoOrderWithoutForce`. The order must stand. The access must end only with `--force`, or after the split. | [No command can do both.](bugs/suspension-ignored-by-earlier-releases.md) |
| `TestKnownIssueJoinersLetBothSidesOfASplitConfirmASetting` | It became `TestJoinersLetOnlyOneSideOfASplitConfirmASetting`, and also checks the setting after the heal. | Fixed. |
| That test, `TestSettingOfAMinorityNeverReplacesAConfirmedOne`, `TestOrderCountsConfirmationsAfterTheReplyTimeout` | **Weaker** in availability: the majority that must confirm includes two witnesses of group 0, and was arbitrary. | [Any other now gets exit code 4.](bugs/setting-across-a-split-follows-clocks.md) |

## Found by a second review

Another reader compared `71a83a0` with `f1a05b9`, function by function, without running the tests.

| Test | Change | Verdict |
|---|---|---|
| `test/promisecheck`: `checkLinearizability`, and so `TestSmallArchiveKeepsItsPromises` | A name of a rebuilt group that is not linearizable passes if `isExplainedByLostWrites`. A refused last put stays refused; it was recorded as unknown. The last writes now include deletes and conditional puts. | **Weaker** oracle on a stricter workload. It is tied to the known issue of `--accept-lost-writes`, and docs/testing.md states it. |
| `test/promisecheck`: `rebuildGroups` | `replaceUnrecoveredDocuments` runs before the final state, where `discardKeptCopies` ran. | **Weaker** oracle, only for the added deletes: a name that one leaves `unrecovered` is stored again before the final read. |
| `TestRecoverGroupWithUnreadableHeaderLeavesListingsWorking`, now `TestListingsAreIncompleteWhileARecordHasNoName` | `ls papers/` and `export papers` exit with 4, not 0. `ls other/` exits with 4, not 0. The successful `export other` and S3 listing of `other` are deleted. | **Weaker** in availability: the property that named the test is reversed. Stricter against incomplete listings. |
| `TestMergedShardsGiveTheFiguresOfTheWholeArchive` | Both assertions on `AnsweredWhereUpPercent` (90 without faults, 100 with) are deleted. One on `AnsweredWithoutDeadHoldersPercent` expects 90. | **Weaker**, slightly. The figure is removed, but the new expected value equals `AnsweredPercent`, so the test did not show that any read is disregarded, until it got such reads. |
| `TestAbsentPeerWithoutDocumentsCausesNoWarningAndNoWait` | `audit` must exit with 4, not 0, and `HasCheckedEveryRecord` is required. | As strict, with the opposite expectation. |
| `TestAlertWaitFailsForUnreachablePeer` | `alert` without `--wait` must exit with 4 and name the holder. | Stricter |
| `test/promisecheck`: `raiseAlert` | An alert that exits with 4 and has a report is recorded. | As strict: those exited with 0 before. |
| `TestWipesNeedNoSpaceWithACopyOnWriteLabelFile` | The store is copied without `ballast`. | As strict: that keeps the former case. |
| `TestOrphanedCopyDoesNotStopTheRotationOfItsBatch` | The orphaned copy must leave too, with exactly one intact copy. It had to stay. | As strict, with the opposite expectation: kept copies rotate. |
| Every caller of `assertTimelyRotation` | No handoff may fail; 0.5% could. Two tests lose their own, now redundant, assertion. | Stricter |
| `TestDamagedLogsDoNotVoteAndKeepTheirLedgers` | A reboot replaces the crash. | As strict: the volatile watermark would hide a failure. |
| `TestComparisonThatSpansAPauseConfirmsNoLaterRequest` | A new parameter | As strict |
| `TestFreshLogOfUnawarePromotedLearnerDoesNotBlockElection`, `TestStoreThatCutOffRevokedPeersCommitLateIsSalvagedAndKept` | The setup moved to a helper. | As strict |
| `TestArchivesOpenInTheMiddleOfARecovery`, `TestVersion1OperatorFilesOpen`, `TestParsePeerReferences`, `TestConfigAsUsersSaveIt`, `diskLosses` of stale_disk_test.go, spec/model_test.go | Further fixtures, cases and models | Stricter |
| `TestBlockedGroupCountsAsOpenOnlyAfterAPutWithinTheGracePeriod`, `findWrittenGroups` | "put before the rebuild" is a new case, and a put counts only in the newest generation. | Stricter |
| `test/promisecheck`: `checkCurrentCopiesExist`, `isExplainedByDamage`, `checkSingleCopies`, `measureUndisturbedTime` | Damage excuses only a copy that may be current. Copies are also counted before the discard. P5 is checked in a split. | Stricter |
| `test/promisecheck`: workload, and `TestSmallArchiveKeepsItsPromises` | It adds S3 clients, one-way cuts, a split of 15 s or 80 s, and a reboot with half of the old disks. The hang timeout grows by the split. Seed 1 therefore draws another schedule. | Stricter |
| `test/promisecheck`: `drawDamageMask` | It skips slots with only a marker byte. | As strict |
| The simulator's `readCopy` | A successful read resets one earlier failure, so only two in a row excuse recorded damage. | Stricter |
| The simulator's `ListCopies`, `ReleaseUnlabelledSpace` | They model zeroed labels, and fail the run on a release. | Stricter |
| The gateway's `sendRequest` | Split into two functions | As strict. No other unlisted gateway test changed. |
| `TestHandoffCarriesOneVersionOfAnObject` | It zeroes the digests that `newLabel` now sets. | As strict: the input is the former one. |

## Changed with the later fixes of stores and recoveries

The author of the changes wrote this section.

| Test | Change | Reason |
|---|---|---|
| `TestPeerCostDoesNotGrowWithThePopulation` | Unchanged. The mean of three seeds replaced seed 1 for a while. Two independent readers found that looser, since it also let the expected failure pass, so it was withdrawn. | That followed a failure, which can recur when a schedule changes. The limit is on an expected cost, of which one seed is a sample. Seeds 1 to 5 gave 1.29, 1.09, 1.16, **1.31** and 1.10 times the messages in a storm before [every store was checked](bugs/unprepared-stream.md), and **1.31**, 1.21, 1.09, 1.28 and 1.11 after. The measured phases have no store. |
| `TestKnownIssueManyFailingReceiversUseUpTheGracePeriod` | It also tries a document of five times the size. | The first size is late only if the working receiver is drawn almost last, which no seed did any more. |
| `TestKnownIssueInterruptedPutInABusyGroupStaysUnresolved`, `TestKnownIssueModifiedWriterLeaves…` | Their cases are ordinary tests. | They are fixed. |
| The simulator's oracle | With `hasForked` it follows no replica, and judges no wipe, stream or served copy. | A forked log has no single committed state. Only new tests set it, and they check the disks themselves. |
| `TestEveryPairOfSurvivingLogsIsRecovered` | A retry may get `outcome_unknown` as the code of its item. | It accepted the same answer as an error of the request. |
| `TestSlowUploadsBlockNeitherRotationNorEvacuation` | It prepares its uploads, until each receiver has at least 100, and resumes rotation once all run. The assertions are the same. | Their transfer IDs were invented, and a receiver now ends such a stream. |
| `expectOrphanedCopy` | If the recovery has made the expected holder a witness, it also accepts another holder whose disk has a copy. | A witness hands off its group's copies after 50 s of a pause, which a slow run can reach. |
| `TestKnownIssueShorterEpochMakesRunningHoldsOverdue` | Its holds are 7 minutes old. The case of 4 minutes is an ordinary test. | Only a hold beyond the new limit is still late. |
| `TestDivergedHistorySeeds`, which is new | The second history recruits no witness. Rotation resumes after the recovery. | Seed 1735 failed, because its first history was deleted before the recovery. `TestKnownIssueResumedWitnessesReplaceTheOnlyIntactOne` runs that case. Seed 3390 took a common, overwritten version for a new one, because the start of a history was read from a lagging witness. |
| `TestKnownIssueNewWitnessKeeps…`, `…MajorityStays…`, `…ManyStalledDownloads…` | Ordinary tests replace them. The second now covers 3 and 5 witnesses in three domains, and the third runs on real processes. | They are fixed. |
| The oracle of the recovery seeds | **Weaker.** After a generation has started from a ledger behind the route, a version whose end a survivor knew may be kept. It must still not be served. | [That ledger may be a restored one](bugs/lone-restored-survivor-wipes-only-copies.md), so its silence no longer wipes. |
| The mutation "skipped number awaits no witness" | A scripted test catches it, by a new assertion. | Its 2,000 random seeds no longer did. A closed group also merges a ledger that it does not await, which probably hides the bug. |
| `TestSharesFollowUplinks` | **Weaker** for a single seed at high load: 75 s instead of 70. | [No build meets 70 s on every seed.](lateness-at-high-load.md) |
| `TestAuditShardDialsOnlyThePeersThatItNeeds` | A run that dials every peer is repeated if it took over 250 ms. An audit that always does so still fails. | It failed 2 of 25 runs under load. After that delay, the comparison of views asks every peer by design. |

## Changed with the checks of digests and foreign copies

The author of the changes wrote this section. An independent tester judged the first successor and the oracle stricter, and the report's check and the two requests equal.
It found that the second successor omitted the later run that records the name, which is restored. It has not seen `unverifiedOffers`.

| Test | Change | Reason |
|---|---|---|
| `TestKnownIssueLateHolderWipesASecondContentOfOneVersion`, `TestKnownIssueReturningHolderLeavesARecordWithoutAName` | Ordinary tests replace them. The second asserted a name in the ledger; its successor lists the documents on real processes. | [Both](bugs/check-precedes-alias.md) are [fixed](bugs/returning-holder-fails-listings.md). |
| The oracle of the recovery seeds | Stricter. An ended version may be kept only if it precedes a generation that did start from a log that ends before the route. | `hasOutdatedOrigin` excused all later versions too, and also a log that had merely not applied the route. |
| `TestRecoveryThatSkipsANumberKeepsTheOutcomesOfAWitness` | It checks the run's report instead of the ledger. | The report is what its mutation changes for a user. The witness is also an unasked peer, which keeps the group closed until its ledger is merged. |
| The oracle's `unverifiedOffers` | **After a failure.** It also has the unverified copies that a peer lists to a leader. | Seed 10259 of `TestCombinedRecoveryFaultSeeds` took the rescue of such a copy for a violation. The oracle allowed it after an administrator's `Adopt`, but a leader's own run sends no message. |
| The same `unverifiedOffers` | **Looser than needed,** in the later judgement of another independent tester. Tightened with the history IDs. | It should mark a copy only when its `Adopt` is applied. |
| `TestCopyThatRestoredWitnessesHaveNotPreparedStopsTheirGroup` | **Weaker,** in that tester's judgement: its holders now keep running. | [A restarted holder no longer stops the group.](bugs/restored-leader-wipes-foreign-copy.md) `…StaysOnARestartedHolder` checks only that its copies stay and can be recovered. |
| Two requests in `test/simulator/recovery_test.go` | They set `AcceptsLostWrites`. | [A peer requires it.](bugs/earlier-command-skips-consent.md) |
| `TestKnownIssueGatewayForgetsAFailedListing`, `TestKnownIssueBoto3KeepsTheTailOfABrokenDownload` | Their cases of a plain restart are ordinary tests. They now run the cases that remain. | Those cases are fixed. An independent tester judged this row and the next as strict or stricter, except that the ordinary test accepted any failure; it now requires the 412. |
| `TestGatewayLetsS3fsTakeNoStoredFileForAbsent`, `TestKnownIssueS3fsRetriesADirectory…` | The first expects 409 instead of 503. The second is named `…S3fsCannotOpenADirectory…`. | [s3fs repeats a 503 for 90 s.](bugs/s3fs-listing-stalls.md) |
| `TestKnownIssueDownloadsCrowdAVerySlowLink` | It is `TestWindowDoesNotGrowOnAVerySlowLink`, with the same case and limit. | It is fixed. |
| `TestKnownIssueLateRetryOfAnInterruptedStoreStaysUnresolved` | 8,192 other stores abort before the retry. Its former case is in `TestLateRetryOfAnAbortedStoreIsAcceptedOnlyIfNothingWasApplied`. | That case is fixed. |
| `FuzzOpen` | One more seed. | It has a label far beyond the object file. |
| The simulator's `ListCopies` | It excuses no hidden label on a marked disk that has a zeroed one. | A recovery must wait for it. Only the new test has such a disk. |
| `TestKnownIssueStoresOverfillManyUnequalQuotas` | It is `TestStoresLeaveRoomForAnEvacuationWithManyUnequalQuotas`, with the same case and limit. | It is fixed. |
| `TestFullPeerStaysWithinItsQuota` | Other peers evacuate in turn until the quota is full. Its assertions are unchanged. | [Rotation alone no longer fills a quota](bugs/unequal-quotas-lose-reserve.md) beside peers with room. |
| `TestMergedShardsGiveTheFiguresOfTheWholeArchive` | Its shards have reads of unreachable holders, some of them dead. It expects 50% answered, and 75% without dead holders. | Since `AnsweredWhereUpPercent` was removed, both expected values were 90%, so it did not show that a read is disregarded. |
| `TestKnownIssueConcurrentTransferIsRefusedAfterAnOverwrite` | It is `TestConcurrentTransfersEachGetTheCurrentVersion` with the same requests, and expects the refusal of the second GET. | Its fix [joined two versions](bugs/s3-earlier-lookup-admits-a-retry.md), and was undone. |
| `TestKeyedDeleteReplaysNoFailureOfAnEarlierRelease` | It was deleted, and is restored with the same case. It clears `IsRepeated` before the reply is encoded, and its deletes are in the checked history. | It cleared the mark after the encoding, so the client still got it. The oracle also rejected the wipe of its unrecorded delete. |

## Judged by a tester of placement and audits

| Test | Change | Verdict |
|---|---|---|
| The promise checker's P5 check | After a failed run, a hold ends where the checker [pauses rotation](promise-check.md#a-pause-counted-as-a-hold). | The old check was wrong, and the new one is as strict. |
| The read-back of `custody bench` | After a failed run, it has at most 4 reads at each holder. | As strict, except that it ignored a wrong "not found" of the added lookup. That now counts. |
| `TestFullPeerStaysWithinItsQuota` | As above | **Slightly weaker:** it caught a quota of 120% in 17 of 20 runs, against 20. It also stalled in 2 of 31, probably because the peer witnessed all 4 groups. It now has 16. Another reader judged that change as strict: it caught a mutation in 92% of the runs, against 79%. |
| `TestKnownIssueFastClockOfAFormerLeaderHidesAnOverdueObject` | It was deleted with a partial fix. | Its successors covered less, so it is restored. |

## Changed with the last fixes of the gateway

| Test | Change | Verdict |
|---|---|---|
| `TestKnownIssueRestoredContentsAdmitTheRetryOfADownload` | It is now `TestRestoredContentsAdmitNoRetryOfADownload`. | Stricter, by an independent tester: it requires 412, also for rclone. |
| `TestRcloneUpdatesALostDocumentThatHasNoModificationTime` | It is now `TestKnownIssueRcloneUpdatesNoLostDocumentWithoutAModificationTime`. | **Weaker:** its fix [caused another loss](bugs/s3-false-age-deletes-last-copy.md), and was undone. After an independent review, it also requires the deleted original and the 503. |
| `TestKnownIssueResticInitAddsAKeyAfterAFailedLookup` | It is now `TestResticInitAddsNoKeyAfterAFailedLookup`. | Stricter, by an independent tester. |
| `TestRcloneNeitherDeletesNorReadsAfterAFailedHead` | One refusal ends the guard, and a later HeadObject no longer does. | It follows [the corrected rule](bugs/s3-failed-head-dates-document-now.md), by its author. |

## Changed with the history IDs

| Test | Change | Reason |
|---|---|---|
| `TestCopyThatRestoredWitnessesHaveNotPreparedStaysOnARestartedHolder` | **After a failure.** It expects the group to stop, and recovers it. `TestForeignCopyWithoutAHistoryStaysOnARestartedHolder` has the former steps and checks, on labels without a history ID. | A restarted holder now stops the group. |
| `TestForeignCopyOutlastsTheReplacementOfRestoredWitnesses` | **After a failure.** Its label has no history ID, five entries precede the store and twenty the replacement, and the holder also restarts. | With a history ID, the group stops before any replacement. |
| `TestKnownIssueRestartedHolderWipesAForeignCopyAfterACompaction` | Replaced by that restart, and by `TestHolderThatStartsAfterACompactionKeepsOnlyItsForeignCopy`. | Fixed. |
| `TestKnownIssueRunningHolderStopsNoRestoredGroupThatHasRestarted` | Now `TestRunningHolderStopsARestoredGroupThatHasRestarted`. | Fixed. `TestKnownIssueLateHolderStopsNoRestoredGroup` has the remainder. |
| `TestKnownIssueListingOmitsALostStoreThatARecoveryOnlyKeeps`, `TestKnownIssueNameWithAKeptCopyIsRefusedAfterAStoreAndADelete` | Now `TestLostStoreThatARecoveryOnlyKeepsFailsListingsAndConditionalStores` and `TestNameWithAKeptCopyIsNotFoundAfterADelete`. | Fixed. |
| The oracle's `unverifiedOffers` | Stricter. An offered copy permits a rescue only if an entry other than its `Commit` has made it the record. | An offer that was never applied excused a rescue. |
| The replays of `multiraft/format_test.go`, `TestSnapshotOfEachVersionOpens` | **After a failure.** They reset the log history before they compare the encodings. | The fixtures' releases have no such field. Every other byte is compared as before. |
`TestKnownIssueFastClockOfAFormerLeaderHidesAnOverdueObject` has since had only its comment changed: its ledger has measured nothing, like that of a leader which has just restarted.

An independent tester found the changes in this table as strict as before, and asked for two additions. `TestForeignCopyOutlastsAnImmediateReplacementOfRestoredWitnesses` has the former sequence without padding entries.
`TestStoredLogHistoryMatchesItsReplay` and `TestEncodingOfTheHistoryIsStable` pin the new fields of snapshots and labels, and `structs_v2.json` those of log entries.

## Changed with the histories of rebuilt groups

| Test | Change | Reason |
|---|---|---|
| `TestKnownIssueResumedWitnessesReplaceTheOnlyIntactOne` | Its labels lose their history IDs before the recovery. `TestRecoveryKeepsCopiesWithAHistoryIDAfterTheIntactWitnessIsReplaced` has the former steps, and asserts the promise. | The issue no longer occurred with history IDs. |

## Changed after runs under further seeds

| Test | Change | Reason |
|---|---|---|
| `TestPredecessorOfALostAdoptedStoreStaysOrphanedInTheNextGeneration` | If the former holder has become a witness, it requires the intact orphan on the peer that the kept record names. | It failed 80 of 200 seeds: the recovery recruited that holder, which then had to hand the copy off. All 200 pass now. An independent tester judged it about as strict, and asked for the check that the witness has no copy, which was added. |
| `TestKnownIssueStoresOverfillBesideFewLargeQuotas`, `TestKnownIssueReleasedWitnessIsUnreachableFromTheHolder` | Their unchanged cases must pass, as `TestStoresLeaveRoomForAnEvacuationBesideFewLargeQuotas` and `TestGroupReleasesASecondWitnessIfTheFirstBecomesUnreachable`. | Both are fixed. That tester judged them stricter, but the limit of 75% in `fillUnequalQuotas` loose; it is now 73%. |

## Changed with the label checksum and the withdrawal of marks

| Test | Change | Verdict |
|---|---|---|
| `TestKnownIssueRevokedPeerReleasesTheBytesOfAStaleLabelPage` | Its bug is fixed. | Stricter: `TestRevokedPeerKeepsTheBytesOfAStaleLabelPage` requires the same case to pass. |
| `TestRandomOperationsKeepAccountingExact` | It adds the page of `copies/checksum` to the counted usage. | Both bounds move by that page, and the quota's stays. Nobody else has judged it. |
| `TestKnownIssueSpareOfAnUnreadCopyOnADamagingDiskIsWiped`, `TestKnownIssueDeposedLeaderDelaysAWipe` | Their bugs are fixed. | Stricter: `TestSpareOfAnUnreadCopyOnADamagingDiskIsRescued` and `TestDeposedLeaderDelaysNoWipe` require the same cases to pass. |
| `TestRevokedPeerWithTheFreeSlotsOfAnEarlierReleaseIsSafeAfterItsSalvage` | It removes `copies/checksum`, which an earlier release lacks. | As strict: that file would let the peer skip the tested path. |
| `TestSweepRepeatsOnlyCallsThatFailedOnACongestedLink` | It passes an empty function for the new parameter `drain`. | As strict: its cases and limits are unchanged. |
| `TestVersionBeforeALostOverwriteIsRefusedWhileThatIsKept` | It also checks the damage of the listed record. | Stricter: nothing is removed. |
| The mutation that omits the comparison of two survivors | It removes the call of `compareGenerations`, which now contains the loop. | As strict: the same comparison is omitted. |


## Changed with the guard after a cancelled HeadObject

`TestCancelledHeadCausesNoRefusal` required [a behaviour that lost a document](bugs/s3-timed-out-head-sets-no-guard.md). Its case is now `TestKnownIssueInterruptedRcloneFailsOneReadOfAnother`, on real processes.
An independent tester found `TestRcloneNeitherDeletesNorReadsAfterAFailedHead` stricter about a later HeadObject, and weaker by design: it requires one refusal instead of two.

## Changed with an undone fix

`TestSlowReceiverIsChosenIfEveryFastOneFails` is now `TestKnownIssueFailingFastReceiversHideASlowOne`, because [its fix did more harm](bugs/failing-fast-receivers-hide-a-slow-one.md).

## Mutations that history IDs mask

**After a failure.** History IDs now also prevent the losses of three mutations of the recovery, so `TestMutationsAreCaught` no longer caught those. The mutated rules still protect the copies of earlier releases.
These three therefore run without the evidence of a fork that history IDs and a stopped group give, and the failing seed must pass with only that removal.

An independent reader judged that **weaker**. Each mutation was still caught for its own reason, but a defect of one of those rules that shows only under other seeds passed, because history IDs hide it from the ordinary run.
All 2,000 seeds must now pass with only that removal, against 1,000 before history IDs. Two mutations of one file, of which the overlay kept only the last, now fail the test.

## A setting beside killed witnesses of group 0

**After a failure.** The promise checker aborted when `settings set` exited with 4, while three of its peers were off, all witnesses of group 0. That one call then accepted any error with the documented code `incomplete`.

An independent reader judged that **weaker** in two ways: it did not check that those witnesses were off, and it skipped the check that the order is on three disks.
The checker now accepts exit code 4 with that code only if it has itself killed at least half of the unretired voters of group 0, and still checks the disks. The former check demanded a confirmation that the product rightly refuses.

## Judged with those two

| Test | Change | Verdict of an independent reader |
|---|---|---|
| `TestEmptiedPeerIsSafeAfterItsRevocationAndARecovery` | Its body became `evacuateEmptiedRevokedPeer`, which a second test shares. | As strict: the same steps, flags, exit codes and timeout. |
| `fillUnequalQuotas` | Stores may fill 73% of the storage, not 75%. | Stricter. Its five cases filled 66.3 to 71.8% under six seeds each, so the limit cannot be the nominal two thirds. |

An independent tester judged the new checks of the mutations, the setting and the quotas stricter than those that they replace.

## Changed with the lost refusal and the relayed store

| Test | Change | Verdict of an independent reader |
|---|---|---|
| `TestStoreContinuesWhileTheRelayDrainsItsBuffer` | A quota, not danger, keeps the document off the dialable peers. The store must outlast its timeout. Without its fix it fails in 8 of 8 runs, not 2 of 5. | Stricter. |
| `TestRcloneNeitherDeletesNorReadsAfterAFailedHead` | It expects a second refusal, and success only after a HeadObject. It had required [a bug](bugs/s3-lost-refusal-admits-delete.md). | Stricter. |
| `TestHeadThatEndsAtTheTimeoutOfRcloneRefusesADeleteUntilALookup` | The second delete follows a HeadObject. Its name ended in `RefusesOneDelete`. | Weaker by design: it no longer checks that only one delete is refused. |
| `TestKnownIssueInterruptedRcloneFailsOneReadOfAnother` | The read must succeed after 31 s. | Stricter. |
| `TestLatestLookupOfANameDecidesWhetherItMayBeOverwritten` | A refused lookup of `KEY_$folder$` by s3fs must set no guard. | Stricter. |

## Changed with the comparison of the survivors' history IDs

| Test | Change | Reason |
|---|---|---|
| `TestMutationsAreCaught` | Three mutations that run without history IDs also run without their comparison in a merge. | That comparison detects the forks that the mutated rule misses. The rule remains for survivors of earlier releases. An independent tester judged it as strict. |

## Changed after further seeds of the recovery

Each change follows [a failure](further-simulator-seeds.md#recoveries) under a seed that CI does not run. No seed, limit or random draw of a passing run has changed.

| Test | Change | Reason |
|---|---|---|
| The oracle's `observeRecord` | **Weaker** in one case: with `--accept-stale`, the adoption of a store that no group has committed is final only once the group is open. | It already allowed that while a witness is awaited. A closed group serves nothing, and merges any ledger. Committed stores stay protected. |
| `markHistory` | The history also starts with the value of an object whose holder `--accept-stale` has left unasked. | It took that object for absent. A "not found" for it now fails the run, and its true value passes. |
| `runEqualVersionScenario` | It repeats a revocation that no running peer has. | The real command needs three confirmations. The assertions are unchanged. |

An independent tester judged the first change weaker as described, and the other two sound. A second agreed, and had `markHistory` assert that the added value is that of the protected version.

## Changed with two narrowed stalls

| Test | Change | Reason |
|---|---|---|
| `TestKnownIssueFailingFastReceiversHideASlowOne` | Its unchanged case must pass, as `TestSlowReceiverIsChosenIfEveryFastOneRefusesItsStreams`. | [Fixed.](bugs/failing-fast-receivers-hide-a-slow-one.md) A new known issue has stalled streams. |
| `TestEvacuationChoosesASlowReceiverIfTheFastOnesStall` | **Weaker:** it is now `TestKnownIssueStallingFastReceiversBlockAnEvacuation`. | That part of the fix slowed an evacuation after ordinary outages, and was undone. An independent tester found that it accepted any failure; it now accepts only the remaining copy. |
| `TestKnownIssueRemovedWitnessKeepsItsLogBesideTwoCutLinks` | Its case must pass under every seed, as `TestRemovedWitnessDeletesItsLogBesideTwoCutLinks`. | [Fixed.](bugs/removed-witness-keeps-its-log.md) A new known issue has three cut links. |

## Changed with the last fixes of the operator's commands

| Test | Change | Reason |
|---|---|---|
| `TestKnownIssuePeersDialAnyAnnouncedAddress` | **After a failure.** The archive has a document whose holder has no other receiver. The address and the required connection are unchanged. A first replacement used the dial-back of `doctor` to the peer's own host, which an independent tester judged weaker. A second reader judged the present one as strict as the original. | A peer on loopback runs no dial-back, and an idle archive need not dial it: in one run nobody did for 2 minutes. |
| Four new known issues of salvages and IP families | Three edits lengthen timeouts: of the two reads, and of each salvage. `TestKnownIssueInvitationHasNoIPv6AddressOfItsContacts` counts the peer's observations instead of matching the text of `doctor`. | They must not depend on the load. That tester accepted them. |
| `TestOnlyAnIsolatedAnswerSendsTheKnownRoutesToEveryContact` | `TestComparisonSendsTheKnownRoutesToEveryContact` requires the opposite. | [Its fix caused stale reads](bugs/known-routes-fill-a-slow-uplink.md), and was undone. |
| `TestKnownIssueSweepOnACongestedLinkOverstatesAnOutage` | Its unchanged case must pass, as `TestSweepOnACongestedLinkDoesNotOverstateAnOutage`. | It is fixed. |

## Known issues that accepted any failure

Eight places in the simulator's known issues took any violation or panic for their expected failure, after a tester had found that in a ninth. `catchViolation` now requires the text of that issue, and any other failure fails the test. That is stricter, and all still pass.

## Changed with the format version and the seams

A reader who had written none of these changes judged them, unless a row says otherwise. Tests on real processes moved to `test/e2e`, unchanged.

| Test | Replacement or change | Verdict |
|---|---|---|
| `TestPowerFailureBeforeACommitLeavesOneCopyBesideAnAbsentSender` | `TestReceiverOfAnAbortedHandoffWipesOnceTheSenderHasVerifiedItsCopy`, `…BecomesSafeBesideAnAbsentSender`, `TestRunningPeersHaveOneCopyOfAnAbortedHandoffBesideAnAbsentSender` | Weaker by design: it required the wipe that loses a document after a restore. |
| The oracle | It permits the rescue of an aborted handoff's copy, and counts an adoption that closes a handoff as unverified. | Justified. The first was looser than needed, and is tightened. |
| The check that no healthy disk is blamed | It accepts that after restored witnesses. | Weaker, and tied to a known issue. Narrowed to the two tests that need it. |
| The promise checker | It clears the damage after an old or empty disk, as a volunteer must. | Justified |
| `TestPeerCostDoesNotGrowWithThePopulation` | It failed at 1.31 against 1.3, although both archives sent fewer messages than before. The mean of four seeds, 1.22, now has the limit 1.26. | As strict for a systematic growth. It no longer bounds one seed. |
| `TestPeerThatLostCopiesAcceptsNothingUntilCleared` | It failed once. It now waits until the fault has left the peer, and a start takes the newest record instead of the first. | It only waits for a precondition. |
| `TestSecondContentOfAVersionIsSaved`, formerly a known issue with an old holder | It failed once. The copy may now have left a holder that became a witness. | Slightly looser: if the holder was recruited, any holder passes. |
| `TestSalvageReturnsToTheOnlyReceiverWithCapacity` | It failed once, because a witness passed small documents on. No document fits on the other peers now. | Only the setup changes. |
| `TestBrokenStreamCommitsTheDocumentsThatArrived` | With two streams at a time, its kill at 150,000 bytes fell between two batches, and the receiver then reached the load limit of a stop. It kills the larger holder, from 100,000 bytes on. | By its author: only the setup changes. |
| `TestDisputedNameAcceptsNoStore` | It replaces a test of the first rule for disputes, which accepted a store that the recovery then displaced. | Stricter |
| `TestSweepRepeatsOnlyCallsThatFailedOnACongestedLink`, `TestSweepCompletesBehindLateAndLostReplies`, `TestSweepOnACongestedLinkDoesNotOverstateAnOutage` | Scenarios of `TestSweepBlamesExactlyTheSilentTargets` | Two points were weaker, and are restored. |
| `TestOfferIgnoresTheUploadLimit`, `TestUploadLimiterCountsEveryByte` | `TestControlTrafficDoesNotWaitForStreams`, `TestUploadLimitCountsEveryByte` | As strict |
| `TestOperatorIsToldTheShortestEpoch` | It expects 50 s instead of 48, because the limit includes headers. | As strict |
| `TestRebuiltGroupHasOnlyUpgradedWitnesses` | `TestRaisedGroupRecruitsNoPeerWhose…`, `TestOutdatedSurvivorStartsNoGeneration…` | As strict |
| `TestCommandOfAnEarlierReleaseStartsNoGeneration`, `TestSenderOfASecondContentWipesItWithoutADigest` | `TestCommandWithoutConsent…`, `TestSenderOfASecondContentWipesOnlyThatContent` | As strict |
| `TestHalfOfThePeersRunThePreviousRelease`, `TestReleasedStructsDecodeToTheSameFields` | They use `c229af4`. | As strict |
| 13 tests in which a witness kept a copy during a pause, or had a very slow uplink | Their setups follow the copy, or use 50,000 instead of 30,000 bytes a second with a larger snapshot. | As strict |
| Two tests of unchecked profiles | They run on an archive of `c229af4`. | As strict, but a depositor's profile is no longer covered. |
| Fixed known issues | They assert the promise. | Stricter |
| 14 known issues of S3 tools | Three keep their assertion about the gateway. The others are advice in `docs/s3.md`. | Two had recorded real limits, which no test shows now. |

These went with the code for running beside builds before `c229af4`. `TestBuildsBeforeThePreviousReleaseAreRefused` replaces them.

| Tests | Code |
|---|---|
| `TestRevokeBesideAnEarlierReleaseVoidsNoOrderWithoutForce`, `TestUnstartedPeerIsNoEarlierRelease` | `countPeersWithoutSuspension` |
| `TestKeyedDeletePassesAFailureThatContradictsItsRecord`, `TestKeyedDeleteReplaysNoFailureOfAnEarlierRelease` | `contradictsRecord` |
| `TestUnaskedPeerGetsNoWipeWithoutADigestAfterAFork`, and the mutation "unasked peer wipes without a digest" | `isContentUnknown` |
| `TestHandoffOfAForeignCopyStopsARestoredGroup` | `checkRefusedHandoff` |
| Six known issues that needed such a build to run | None. A peer that left under such a build can still rejoin, which no test shows now. |

## With parity, monitors and planned stops

A reader who wrote none of them judged the first ten rows, some from their descriptions.

| Test | Change | Verdict |
|---|---|---|
| `TestPeersUnderAProcessorQuotaRecoverFromAPause` | It failed. Besides [the fix](overload-loop.md), its quota now follows an unlimited reference archive, because equal work cost 368 to 620 µs within ten minutes. Limits, timing and workload are unchanged. | As strict, but a cost that grows with time would raise the quota too. |
| `TestPowerFailureSeeds` | It also accepts a group that resumes by itself, and then checks the whole history. | Right. The first version restarted the history there, which was too lenient. |
| Tests of restored witnesses, foreign copies, aborted transfers, forks and damaged logs; `TestRestoreDuringA…LosesNoDocument`; `TestStatusNamesTheWayOutOfALostStore…` | They run without monitors, which would stop the group before the mechanism under test. | Right. `TestMonitorsStopAGroupWhoseWitnessesAreAllRestored` covers the default. |
| `TestKnownIssueRestoreOfEveryWitnessUndoesWrites`; `…WitnessThatIsLateForTheFirstUpgrade…` | The first is now `…EveryWitnessAndMonitorUndoesWrites`. The second starts at the base format. | Right |
| `TestConcurrentDeletesWithOneKeyApplyOnce`, `TestDelayedChunk…`, the delete retries in a closed group, `TestWitnessWithLostDiskDoesNotVote` | Their setups wait for an event instead of a time, or no longer need a monitor of watermarks. | As strict, or stricter |
| `TestStoppingPeerExitsWithItsSeatIfNoCandidateAnswers`, new | It failed at 15 s on one seed, and allows the timeout's maximum of 31 s. | It would not notice the usual 10 s becoming 30 s. |
| `TestNightCreatesNoSecondCopyAndLeavesNoSurplus`, new | It first required every document to be readable, and failed on one seed. It requires every decodable stripe to be filled, and 85% to be readable. The mean of 32 nights is 99.63%. | **Too weak** to guard 99.5%. |
| The oracle | A recovery may lose or adopt again a parity object, and P5 omits parity. | Weaker for parity only |
| `records/table_test.go` | It counts allocated histories by their values. | Slightly weaker: a zeroed history that is never freed passes. |
| `TestSilentHolderOfParityIsMarkedWithin25Minutes`, new | Its limit for the mean went from 16 to 18 minutes. | Y1 needs about 20. |
| `TestEveryReadDecodesWhenItsHolderFails`, new | It failed when its four victims had over 8 shards of a stripe. It omits a victim whose loss the stripes do not tolerate, and needs at least two. | The first version asserted more than is promised. |
| `TestGroupNamesWhatKeepsItFromProtecting`, new | Protection needs 6 holders instead of 4. | It follows the rule. |
| `TestColumnPaddingIgnoresTheContentsOfTheBuffer`, `TestTruncatedCopyYieldsNoColumn` | `TestColumnIsPaddedWithZerosFromAnyOffset`, `TestFailedCopyIsNotPadded` | The second is narrower, because the blob store now detects a truncation. |
| `TestEveryCallIsRefusedIfItCannotProceed`; the settings in `credentials_test.go`; `verdict_test.go` | The first runs with parity. The others follow new fields. | As strict, except that `credentials_test.go` compares fewer fields. |
| `TestInterrupted{Handoff,Store,Delete}`, `TestDangerWaitLeavesNoCopy`, `TestRotationSurvivesRandomKills`, three upgrade tests, most gateway tests, the promise checker | They run with parity. The first three have 7 peers instead of 6, and the fourth 11 instead of 9, because parity needs that many. | They no longer cover `parity=off`, or the smallest archive. The checker's rescue phase runs without parity. |
| The promise checker | It accepts a recovery that only awaits `--accept-decoded`. A mismatch of parity must last through its 60 s wait, because restriping continues in a pause. | Unchanged for documents |
| The oracle's rescue check | It accepts a pending rescue whose damage mark the holder has since withdrawn. | Weaker in exactly that race |
| `TestReadsOfHotKeyDoNotStarve` | It runs without monitors, whose round trip had hidden its mutation. | Stricter |
| `TestKnownIssueCancelledCopyOfAPartlyCommittedStoreBlocksItsName` | `TestCancelledCopyOfAPartlyCommittedStoreShowsNoFork`. It derives the origin as a holder does. | It asserts the promise. |
| `TestKnownIssueRunningClientRemembersAVoidRevocation` | `TestRunningClientReadsFromAHolderWhoseRevocationIsVoid`. The refusal no longer occurs in 60 seeds; which change ended it is unknown. | It asserts the promise, but may no longer reach its fault. |
| `TestMergeNeedsNoSecondAnswerOfAnAskedPeer`, `TestEveryWitnessWritesTheCommitOfTheRaise`, `TestRebuiltGroupHasTheHighestFormatOfAnySurvivor`; `TestFillSpreadsNoWrongRow` | The first three run without monitors, and the last with 48 peers. Later rules had hidden their mutations. | Stricter |
| `TestVolunteerIsToldWhenOnlyParityRemains`, `TestTruncatedParityIsReportedAndNoLongerCounted`, new | They have 9 peers instead of 8, because protection is promised from 6 holders on. | Only the setup changes. |
| `TestBenchScenariosReportTheirFigures` | Six scenarios failed with parity beside the other tests, five at the timeout: 16 classes in 16 groups leave about two objects for a transfer. The older scenarios run without parity, as they did before, and the new ones with 2 groups. | The product's cost for sparse groups is not fixed. |
| `TestParityStartsBesideAHolderOfThePreviousRelease`, new | It failed because documents that were stored without classes share holders. It counts the documents in established stripes instead of reading `IsProtected`. | The first version asserted more than is promised. |
| `TestPeerWithACorruptWitnessLogIsReplaced` | It failed once. It waits for the log line, which is written in the background. | As strict |

A reader who wrote none of them judged the last three rows.

| Test | Verdict |
|---|---|
| `TestBenchScenariosReportTheirFigures` | As strict as in the release, but **weaker** than its previous commit: storm, evacuation, churn, leader kill, split and stale holder do not run with the default setting. The promise checker and `TestDangerWaitLeavesNoCopy` have those faults with parity, but not the benchmark's figures. |
| `TestParityStartsBesideAHolderOfThePreviousRelease` | **Weaker, for a reason of the design.** It no longer requires `IsProtected`, which is promised from 6 holders on, and it has 5 upgraded ones. The count of unprotected documents is exact, and the late peer's documents must still be unprotected. |
| `TestPeerWithACorruptWitnessLogIsReplaced` | As strict: the same line is required. |

## Verdicts that depended on random placement

| Test | Change | Finding |
|---|---|---|
| `TestBenchCountsTheDocumentsOfDestroyedPeers` | None. Its scenarios now prefer victims that hold documents. | Stricter: the cases with parity could destroy empty peers too. |
| `TestFifteenOfFortyPeersAreDestroyedInThreeWaves` | A wave that the stripes cannot tolerate is drawn again, once. | It asserted more than is promised, in an estimated 1 of 200 runs. No such failure was seen. |
| `TestEncoderThatReturnsNeitherCommitsNorWipes` | 20 peers instead of 13 | It loses two of 10 holders, and only one is promised. No such failure was seen. |
| `TestMutationsAreCaught`, the oracle's `observeDeletes` | One executable has most mutations; the loop runs over operations instead of objects. | The same checks. The baseline of a mutation now runs in the mutated executable, with the mutation off. |
| `TestPeersUnderAProcessorQuotaRecoverFromAPause` | Its limit on the rate included the machine's time for equal work. It bounds the unused quota and the counted work for each object instead; see [overload-loop.md](overload-loop.md#the-quota-test-on-an-idle-machine). | Stricter on counts. It misses processor time that grows without a count. |

## The command after a raid

| Test | Change | Finding |
|---|---|---|
| The oracle's "intact copy is recorded as missing" | It permits that mark after `--accept-decoded`, on a holder that the recovery has not asked. E1's check now forbids a rebuild of such a copy. | No earlier test consented beside a sleeping holder; see [raid-command.md](raid-command.md). |
| The simulated `MayLackGroupLabels` | It is true for a misread label in every shape, as in the real store. | [The model was wrong.](bugs/misread-label-and-former-holder.md) |

## Documents above 64 MiB became chunks

| Test | Change | Finding |
|---|---|---|
| `TestLargeDocumentStreamsInBoundedMemory`, formerly `TestLargestDocumentStreamsInBoundedMemory` | It keeps its 256 MiB, which is no longer the largest size. The heap may reach 200 MB instead of 64. | **Weaker, by design:** 16 chunks are in memory. The target is 256 MB. |
| The refusals of oversized input in `clients` and `gateway` | They use the limit of 64 GiB. The Go call announces its size. | As strict for a known size. `TestContentHasherRefusesMoreThanTheLargestDocument` covers a stream. |
| The case `killed` in `decoding_test.go`; `TestImportRepairsADocumentThatVerifyHasJustReportedAsLost` | 64 MiB instead of 256 and 200. | They act on the one holder of one object, and this is now the largest such object. |
| The tests of `sealing/collection_test.go`, and `vector_v2.json` | Keyrings are derived instead of random, and the unreleased attributes have a deposit tag, so the vector was written again from a root key. `TestGenerationNumberDoesNotWrapAround` went with `AddGeneration`. | As strict; the vector also fixes the derivation. |
| `WaitForProtection`, the harness of `e2e/encoding`, `TestParityStartsBesideAHolderOfThePreviousRelease`, the count in `parity_formats_test.go` | They subtract `WeakCount`. | The same condition as before, because [`UnprotectedCount` has become stricter](protected-rule.md). |
| `TestGroupNamesWhatKeepsItFromProtecting` | With five holders it expected "not protected". Now the wait and the status must both agree with the shards that the test counts. | That second rule is gone. |
| The dashboard's browser tests and `TestAccess`; the two tests of an evacuation's outlook | Their helpers moved to `test/e2e/browser` and `webpage`, and the outlook with its tests to `peer/volunteer`. | No assertion changed. |
| `holder/admission_test.go`, `held_copy_test.go`; three mutations | `load` has a further field, and `batch.getKind` is gone. The mutations of the stripe hint, the commit's precondition and the parity epoch follow the code. | As strict |

## S3 listings got a cursor each

| Test of `gateway/listing` | Change | Finding |
|---|---|---|
| `TestPagesFollowByteOrderAndGatherOnce` | Now `…AndReadEachKeyOnce`: one gather for each level, and no key twice. | The same keys and order. A recursive listing has two levels here by design. |
| `TestSlowOlderGatherNeverServesANewerListing` | Replaced by `TestOlderCursorNeverServesANewerListing`. | The same promise. The shared snapshot that it injected no longer exists. |
| `TestListingContinuesAfterItsSnapshotExpires` | Renamed, and passes the cursor's ID. | No assertion changed. |
| `TestReaderBrowsesSearchesAndViews`, new | It failed once, waiting for the frame after a seek in a screenshot. In 1 of 80 repetitions under load, Chromium had decoded that frame and still showed the first. The test now reads the decoded frame through a canvas. | As strict about the bytes. Nobody else has checked it. |

## Larger batches

| Test | Change | Reason |
|---|---|---|
| `TestClassesSpreadTheShardsOfAStripe` | At 20 peers it expects 9.6 holders for a stripe instead of 10.1. Every size now also checks that 99% of the sampled shards are in their class, and that a batch has half of the new limit. | It failed with 10.03. Six seeds gave 10.02 to 10.28 with the former batches, three of them below the limit, and 9.94 to 10.28 with the new ones; without classes it is 9.9. The new check tells the two apart at any seed. Nobody else has checked it. |

## Idle clients

`TestOnlyAPeerWithoutAReplicaEvictsIdleClients` gives its 220 clients an idle timeout of an hour. With the default of 60 s, the first ones closed their own connections on a machine that needed longer to open the rest.
The assertions are unchanged, and the holder's can no longer pass by that timeout. Nobody else has checked it.

## Second check of the sections from "Verdicts that depended on random placement" to "Larger batches"

A reader who wrote none of them compared each with its diff, and ran none of them.

| Test | Verdict |
|---|---|
| `TestPeersUnderAProcessorQuotaRecoverFromAPause` | **Weaker on the rate.** Peers that spend their whole quota now pass at any rate, while no object is overdue and the counted work stays within 1.53 times the steady one. A busy loop is such a case. The deadlines are unchanged. |
| `TestLargeDocumentStreamsInBoundedMemory` | **Weaker, by design.** It no longer covers an unchunked document, so reading one of 64 MiB whole into memory would pass. |
| `TestFifteenOfFortyPeersAreDestroyedInThreeWaves` | **Slightly weaker.** The group under test says whether a wave is tolerated, so a fault of placement must show in two draws in a row. The losses that remain are checked as before. |
| The oracle's "intact copy is recorded as missing" | **Weaker by one case,** which the design now has. The exception lasts as long as the mark, also after the holder has been asked. E1's check covers the time before. |
| `TestClassesSpreadTheShardsOfAStripe` | As strict. The limit of 9.6 is below the 9.9 without classes and so shows nothing, but the check of each shard's class does. The limit on batches is stricter. |
| `TestGroupNamesWhatKeepsItFromProtecting` | As strict: five holders may now be protected, and both answers must agree with an independent count. |
| The subtractions of `WeakCount` | The same condition as before. `WaitForProtection` therefore does not mean `is_protected`. |
| `TestEncoderThatReturnsNeitherCommitsNorWipes`; the two tests that now have 64 MiB; the refusals of oversized input | The same assertions. The refusal of a stream of unknown size is now tested only in the hasher. |
| The three tests of `gateway/listing`; `sealing/collection_test.go`; the seek of `TestReaderBrowsesSearchesAndViews` | As strict. The seek no longer checks what is painted. |
| `TestMutationsAreCaught`, the ported mutations, `observeDeletes`, the simulated `MayLackGroupLabels`, the dashboard's and the holder's tests | As strict. `held_copy_test.go` no longer checks a batch's kind, whose method is gone. |
| Not listed above: `TestBenchScenariosReportTheirFigures`, `TestSlowReceiverDoesNotDelayRotationPastGracePeriod`, `stripe_model_test.go`, `batch_policy_test.go` | Stricter. The first runs every scenario with parity again, but with 4 groups instead of 16. |
| `TestOnlyAPeerWithoutAReplicaEvictsIdleClients`, of the section "Idle clients" | As strict: only the clients' own timeout is longer. |

## A read across an overwrite

`TestLargeDocumentBehavesAsOne` failed in CI: the read ended without an error, with all bytes of its own version. The read-ahead of 16 chunks had fetched the whole document before the overwrite, which is right.
That step now reads 20 chunks, with the same assertion.

## After the second check

`TestLargeDocumentStreamsInBoundedMemory` covers the largest unchunked document again, with a heap of half its size. The quota test now fails below half of the unlimited rate whatever the peers have spent,
which catches a busy loop. It remains weaker than the former 85%, which the machine's noise alone has missed.

The unit tests of the pacer and of the heap's limit follow the [slow start of an alert and the rule for single bursts](storm-and-heal.md). Nobody else has checked them.

## Renamed to standard vocabulary

No assertion, limit or seed changed. `TestDoctorOfAStoppedPeerAppliesItsStorageLimit` follows the message, which now says "space" for "room".

| Former name | Name |
|---|---|
| `TestFinishedRecoveryKeepsOnlyTheCopiesThatItCannotJudge` | `TestFinishedRecoveryKeepsOnlyUndecidedCopies` |
| `TestGatherersListForAClientWhichJudgesEachFaultItself` | `TestGatherersListForAClientWhichClassifiesEachFaultItself` |
| `TestDiscardErasesUnlabelledBytesThatNoGroupCanJudge` | `TestDiscardErasesUnlabelledBytesThatNoGroupCanClassify` |
| `TestCheckJudgesHistories` | `TestCheckClassifiesHistories` |
| `TestLinearizabilityJudgesHistories` | `TestLinearizabilityCheckClassifiesHistories` |
| `TestEachObjectRotatesAndIsJudgedByItsOwnEpoch` | `TestEachObjectRotatesAndIsOverdueByItsOwnEpoch` |
| `TestEvacuationMeasuresAnUnknownUplinkToJudgeItsReceiver` | `TestEvacuationMeasuresAnUnknownUplinkToEvaluateItsReceiver` |
| `TestSweepBlamesExactlyTheSilentTargets` | `TestSweepReportsExactlyTheSilentTargets` |
| `TestSweepBehindADeadLinkBlamesNoTarget` | `TestSweepBehindADeadLinkReportsNoTarget` |
| `TestPeerIsNotBlamedForADialThatAStallHasStarved` | `TestPeerIsNotReportedForADialThatAStallHasStarved` |
| `TestInterruptedGetBlamesNoHolder` | `TestInterruptedGetReportsNoHolderFailure` |
| `TestInterruptedStatBlamesNoHolder` | `TestInterruptedStatReportsNoHolderFailure` |
| `TestCommandsBlameNothingBehindASlowLink` | `TestCommandsReportNoFailureBehindASlowLink` |
| `TestListingBehindADeadLinkBlamesNoGroup` | `TestListingBehindADeadLinkReportsNoGroupFailure` |
| `TestVerifyStopsAtADeadLinkAndBlamesNoDocument` | `TestVerifyStopsAtADeadLinkAndReportsNoDocument` |
| `TestAuditBlamesNobodyUnderRotationFillsAndDeletes` | `TestAuditReportsNoFindingUnderRotationFillsAndDeletes` |
| `TestStoreThatStartsAtItsDeadlineBlamesNoReceiver` | `TestStoreThatStartsAtItsDeadlineReportsNoReceiverFailure` |
| `TestRestoredWitnessesBlameNoDiskOfARunningHolder` | `TestRestoredWitnessesCauseNoDiskFaultOfARunningHolder` |
| `TestSickPeerGetsNoWorkAndFailsNoStore` | `TestFaultyPeerGetsNoWorkAndFailsNoStore` |
| `TestReadBudgetLeavesRoomBesideAPopularDocument` | `TestReadBudgetLeavesCapacityBesideAPopularDocument` |
| `TestStoresLeaveRoomForRotationAndAStorm` | `TestStoresLeaveSpaceForRotationAndAStorm` |
| `TestStoreSplitsABatchForWhichNoPeerHasRoom` | `TestStoreSplitsABatchForWhichNoPeerHasSpace` |
| `TestStoresLeaveRoomForAnEvacuationWithUnequalQuotas` | `TestStoresLeaveSpaceForAnEvacuationWithUnequalQuotas` |
| `TestStoresLeaveRoomForAnEvacuationWithManyUnequalQuotas` | `TestStoresLeaveSpaceForAnEvacuationWithManyUnequalQuotas` |
| `TestStoresLeaveRoomForAnEvacuationBesideFewLargeQuotas` | `TestStoresLeaveSpaceForAnEvacuationBesideFewLargeQuotas` |
| `TestRefusedStoreReportsTheFailureOfTheOnlyReceiverWithRoom` | `TestRefusedStoreReportsTheFailureOfTheOnlyReceiverWithSpace` |
| `TestPeerInDangerBecomesEmptyAlthoughNoPeerHasRoomForParity` | `TestPeerInDangerBecomesEmptyAlthoughNoPeerHasSpaceForParity` |
| `TestStoppingPeerKeepsParityThatNoPeerHasRoomFor` | `TestStoppingPeerKeepsParityThatNoPeerHasSpaceFor` |
| `TestDeletesSucceedInAnArchiveWithoutRoomForParity` | `TestDeletesSucceedInAnArchiveWithoutSpaceForParity` |
| `TestEncoderGivesUpOnASourceThatTrickles` | `TestEncoderAbandonsASlowSource` |
| `TestEncoderGivesUpOnASourceThatTricklesAfterTheFirstRange` | `TestEncoderAbandonsASlowSourceAfterTheFirstRange` |
| `TestMonitorWithADamagedLogVouchesForNoEarlierPosition` | `TestMonitorWithADamagedLogConfirmsNoEarlierPosition` |
| `TestEvacuatingMonitorEmptiesItsLogAndStillVouches` | `TestEvacuatingMonitorEmptiesItsLogAndStillConfirmsPositions` |
| `TestVolatileWatermarkOfAFormerMachineDoesNotVouchForItsCopy` | `TestVolatileWatermarkOfAFormerMachineDoesNotValidateItsCopy` |
| `TestDoctorThroughAReadOnlyMountBelievesTheRunningPeer` | `TestDoctorThroughAReadOnlyMountUsesTheReportOfTheRunningPeer` |
| `TestClientThatKnowsANewerRouteBelievesNoRestoredWitness` | `TestClientThatKnowsANewerRouteTrustsNoRestoredWitness` |
| `TestLeaseOfStoppedClocksDoesNotConvinceAnIsolatedClient` | `TestIsolatedClientRejectsTheLeaseOfStoppedClocks` |
| `TestPeersWithFullDisksDoNotCrowdOutRecruitment` | `TestPeersWithFullDisksDoNotBlockRecruitment` |
| `TestGeneralShutdownPilesNoSeatsOnTheLastPeers` | `TestGeneralShutdownConcentratesNoSeatsOnTheLastPeers` |

## Chance failures

[test-stability.md](test-stability.md) has the causes.

| Test | Change |
|---|---|
| Every caller of `PauseRotation` and `WaitForSingleCopies` | The pause also waits until each answering peer has the order and no handoff. `TestConfirmedOrderSurvivesKillOfEveryPeer` publishes its order directly, as before. |
| `TestExportBesideAPausedHolderWaitsOnlyOnce`, `TestBulkCommandsReportTheDocumentsOfAFrozenHolder` | They export to a tmpfs, because their limits concern the waits for a holder. Limits and workloads are the same. |
| `TestRecoverGroupFromSurvivorThatLacksCommits`, `…WithoutSurvivors`, `…ResumesWhenHolderReturns`, `…PostponesCopyWithReadError…` | The exact count of adopted documents comes from the group's ledger, and `adopted_count` may be lower. `TestRecoverGroupAdoptsCopyThatIsListedDuringReadError` and the simulator still require its exact value. |
| `TestPeerThatLostCopiesAcceptsNothingUntilCleared` | Stricter: the emptied peer also lacks its directory file. |
| `TestSweepReportsExactlyTheSilentTargets` | The same limit for the mean of eight sweeps on the very slow link. Each result is still exact. |
| `encoding/secrecy_test.go` | It ignores the first 8 bytes, of which 7 are the public version and lengths. |
| `test/history` | An equivalent model that counts unknown writes, with five further cases in its test. |
| `TestSmallArchiveKeepsItsPromises` | **More lenient:** the first stores no longer count towards the hang timeout of the faults and the recovery. No limit of a promise changed. |
| `TestBytesPerRecord` | The same limits, for the mean of four equal ledgers. |

## Early stripes

Three simulator tests asserted that documents wait for their stripes, which [a few small ones no longer do](early-stripes.md). Each keeps its time limits.

| Test | Change |
|---|---|
| `TestPartialStripeWaitsForFurtherStoresForAtMostHalfAnEpoch` | Its stripes exceed the allowance. |
| `TestBulkLoadGoesBeforeItsEncodingForHalfAnEpoch` | The load has 300 small documents instead of 64 large ones, since up to 256 are no bulk load. |
| `TestStripingWaitsForTheImportOfOtherGroups` | The import begins before the other group's stores, and only that group must have no stripe. The imported group's own 16 documents may get theirs. |

## Third check

A reader who wrote none of them compared these with their diffs. None hides a loss or a wrong answer.

| Test | Verdict |
|---|---|
| `TestPeersUnderAProcessorQuotaRecoverFromAPause` | Stricter than at the second check, and **still weaker than the original.** Peers that spend their quota on uncounted work pass at 50 to 85% of the unlimited rate. The deadlines and the counts are unchanged. |
| `TestLargeDocumentStreamsInBoundedMemory` | As strict again for an unchunked document: its 64 MiB do not fit into the 32 MB allowed. For chunks, 200 MB exclude only a buffer of nearly the whole document. |
| `TestLargeDocumentBehavesAsOne` | As strict: the assertion is the same, and 20 chunks exceed the 17 that a reader can have. The former test was wrong. |
| The pacer's test in `batch_policy_test.go` | Stricter: it keeps each assertion, and adds two for the slow start. It compares with the product's constants, so it did not notice `maxAlertPeriod` going from 25 to 60 s. |
| `TestHeapTunerBridgesPeriodsWithoutATransfer` | As strict for the new rule. The maximum is now required after two busy periods instead of one, and a new assertion forbids it after one. |
| The chunk oracle's surplus chunk | **Weaker by one case,** which is a known issue: a chunk of a published upload from before a recovery. It costs space until the document ends, and is never served. No expected-to-fail test has it. |
| The chunk oracle's ended version after a second recovery | **Wider than its reason:** it also excuses ordinary documents of that family. It excuses keeping a copy, and not serving one. Without it, seed 131 and 199 others now pass, so no tested seed reaches the case. |
| `PauseRotation` | As strict: only the setup waits longer. The test of a confirmed order still publishes it directly. |
| `TestPartialStripeWaitsForFurtherStoresForAtMostHalfAnEpoch`, `TestBulkLoadGoesBeforeItsEncodingForHalfAnEpoch` | The same assertions, on the loads to which the rules still apply. |
| `TestStripingWaitsForTheImportOfOtherGroups` | **Narrower, by design:** the imported group may get stripes, and so may one whose stores precede the import. For the other group it is stricter, since it counts unfinished stripes too. |
| The four tests that call `ExpectAdoption` | As strict on the archive, whose exact count of intact documents they now take from the ledger. **Weaker on the report:** an `adopted_count` of 0 would pass them. |
| The two exports to a tmpfs | The same limits and workloads. They now need root, and are skipped without it outside CI. |
| `TestBytesPerRecord`, the timeout of `NewCommand`, `TestPeerThatLostCopiesAcceptsNothingUntilCleared` | As strict; the last is stricter. |
| `TestDeliveredStreamStallsOnlyAfterItsLastProgressReport`, removed | It went with the unreleased rule that it tested. Its successor requires both the cancellation and its absence. |

## With early stripes

| Test | Change |
|---|---|
| The mutation "fill continues after wrong parity" | One of the five seeds of `TestFillSpreadsNoWrongRow` had caught it, and none of 20 runs did after the change of timing. `TestOnlyARebuildContinuesAfterWrongParity` now catches it, without a random draw. Both tests are unchanged. |
| The chunk oracle's exception for an ended version after a second recovery | Removed, so the oracle is stricter. |

## Fourth check

Another reader who wrote none of them compared these with their diffs. None hides a loss or a wrong answer.

| Test | Verdict |
|---|---|
| `test/history` | As strict. Both models gave the same verdict on 400,000 random histories of up to 9 operations. Of these 201,813 were legal, and 43,370 only because of an unknown write. |
| `TestSweepReportsExactlyTheSilentTargets` | As strict on the results, which it checks eight times. **More lenient** on the duration of one sweep, whose limit lay within its variation. Eight means were 557.2 to 558.4 s, against 560. |
| `encoding/secrecy_test.go` | **Weaker by one secret byte.** Any later run of 8 bytes still fails it, and its controls must still recover whole documents. The former test was wrong. |
| `TestSmallArchiveKeepsItsPromises` | **More lenient** only on the duration of its setup, which keeps a timeout. Each promise keeps its limit. |
| The three tests of "Early stripes", and the four that call `ExpectAdoption` | As at the third check. No test now has a bulk load of up to 256 large documents wait for its encoding. |
| The mutation "fill continues after wrong parity" | The unit test fails with it. That proves the rule's implementation; **no test shows any more that its absence spreads a wrong row.** |
| The chunk oracle without its exception | Stricter. |
| `TestKnownIssueVersionIsLostWithItsHolderBeforeItHasParity` | Its expected failure was any result but a success. It now must be a refusal, so "not found" fails the test. |

## Known issues of `c229af4` that have no test of that name

The sections above have these only as counts, or from before their removal.

| Fixed | Successor |
|---|---|
| `TestKnownIssueComparisonOfManyRoutesFillsASlowUplink` | `TestComparisonOfManyRoutesFitsASlowUplink` |
| `TestKnownIssueLateHolderStopsNoRestoredGroup` | `TestLostStoreThatALateHolderReportsIsRefusedUntilARecovery` |
| `TestKnownIssueRebootedPeerKeepsUnlabelledBytesBesideAnUnavailableGroup` | `TestRebootedPeerIsSafeBesideAnUnavailableGroup` |
| `TestKnownIssueReleaseBesideASilentWitnessLeavesABareMajority` | `TestReleaseBesideASilentWitnessLeavesASpareVoter` |
| `TestKnownIssueRestoreDuringAHandoffWipesItsCopy` | `TestRestoreDuringAHandoffLosesNoDocument` |
| `TestKnownIssueRestoredWitnessesAnswerASuspendedClient` | `TestClientFindsTheCurrentWitnessesAfterASuspensionOrAnOutage` |
| `TestKnownIssueSweepMistakesAStalledLinkForAnOutage` | The case "stalled link" of `TestSweepReportsExactlyTheSilentTargets` |
| `TestKnownIssueVoidRevocationKeepsAPeerOutOfService` | `TestPeerReturnsToServiceOnceItsRevocationIsVoid` |
| `TestKnownIssueWrongKeyWithADocumentAnswersNotFound` | `TestWrongKeyWithADocumentAnswersNoNotFound` |

These needed a build before `c229af4`, which is now refused.

| Test | Successor |
|---|---|
| `TestKnownIssueSecondContentIsNotSavedFromAnEarlierRelease` | `TestSecondContentOfAVersionIsSaved` |
| `TestKnownIssueEarlierLeaderMissesTheSuccessOfAKeyedDelete`, `TestKnownIssueEarlierLeaderReleasesNoUnlabelledBytesOfARevokedPeer`, `TestKnownIssueEarlierReleaseOrdersASettingByItsClock` | None |
| `TestKnownIssuePeerThatLeftUnderThePreviousReleaseRejoins`, `TestKnownIssueRestoredLeaderOfAnEarlierReleaseWipesAForeignCopy`, `TestKnownIssueRunningHolderOfAnEarlierReleaseStopsNoRestoredGroup` | None |

These 14 are **not fixed.** They describe S3 tools, and became advice in [s3.md](../docs/s3.md).

| Test | Successor, for the gateway's part |
|---|---|
| `TestKnownIssueSecondRcloneEndsTheGuardAfterAFailedHead` | `TestListingWithAnotherUserAgentLeavesTheGuardAfterAFailedHead` |
| `TestKnownIssueRcloneDeletesDuringARefusedListing` | `TestRcloneDeletesNothingByDefaultAfterARefusedListing` |
| `TestKnownIssueGatewayForgetsAFailedListing` | `TestFailedListingRefusesAnOverwriteUntilTheNextListing` |
| `TestKnownIssueRcloneDiscardsANewerFileAfterAFailedHead`, `TestKnownIssueRcloneSkipsALostDocumentWithoutComparingIt`, `TestKnownIssueRcloneUpdatesNoLostDocumentWithoutAModificationTime` | None |
| `TestKnownIssueUnreachableDocumentHasItsTrueSize`, `TestKnownIssueBoto3KeepsTheTailOfABrokenDownload`, `TestKnownIssueCopyOverwritesADirectoryAfterAFailedLookup` | None |
| `TestKnownIssueLookupAdmitsS3fsToAnotherVersion`, `TestKnownIssueLaterS3fsTakesADirectoryForAbsent`, `TestKnownIssueS3fsAppendsOverItsLastLine` | None |
| `TestKnownIssueS3fsStoresAnEditOfAZeroedCacheFile`, `TestKnownIssueS3fsRenamesADirectoryWithoutAFile` | None |

`TestPeerThatLostCopiesAcceptsNothingUntilCleared` now waits until no other peer has saved the first fault, before it causes the second. Its assertions are the same.

## Since `ba9d0474`

A reader who wrote none of the changes compared each with its former version, and injected bugs into five. The changes that are not listed were mechanical, or only stricter.

| Test | Change | Reason |
|---|---|---|
| `TestKnownIssueVersionIsLostWithItsHolderBeforeItHasParity` | Inverted. Its body remains as `TestKnownIssueUnconfirmedOverwriteLosesThePreviousVersion`. | Writes wait for parity. |
| `TestDocumentIsNotCalledProtectedIfOneHolderCanTakeItsStripe` | Now `TestParityStaysOnItsEncoderIfOneHolderWouldGetTooMuch`. | It expected a concentrated stripe and a waived wait. |
| `TestStatusAgreesWithTheShardsOnTheDisks` | A document with a tolerance of 0 counts as unprotected. This change followed the review. | It expected absent shards to count. |
| `TestSearchesShareAListingForAMinute`, `TestOnlyAWholeAndCurrentListingIsComplete`, `TestReaderBrowsesSearchesAndViews`, `TestDocumentsAndNamesStayTextAndAnIncompleteListingSaysSo` | Each search lists again, and PDFs, HTML and SVG are downloads. | They expected outdated results, and active documents. |
| `TestEachProfileReachesOnlyItsCollections`, `TestKeyRotationRunsBesideClientsAndShutsOutAnEarlierKey` | A repeated `create` succeeds, and `renew` of a revoked profile fails. | They expected the bugs. |
| `TestWaitForProtectionEndsInAnArchiveThatCannotProtect` | It expects a warning with parity off too. | One copy is never silent. |
| Four tests of splits | The test's administrator disconnects during the split. | It carried orders across. |
| `TestPlanOfOneStripe` | The fill of a new stripe is outside the budget. | A write awaits it. |
| The oracle | `checkDelete` and `checkLastingProtection` gave way to [the tolerance oracle](tolerance-oracle.md). `observeRecord` accepts a recovered record whose copy was rightly wiped. | They copied the ledger's exemptions. |
| `test/promisecheck` | A put may have a second version if its client has announced one. Puts of equal object and size take turns, and setup stores repeat no token. | A client stores a stranded version again. |

The reader found six changes weaker, and each was restored:

| Test | It missed | Now |
|---|---|---|
| `TestParityYieldsToALargeDocument` | A refused document that claims no space | The former body, with 8 peers: in a larger archive parity counts against a store. |
| `TestNewParityStaysWithinTwoThirdsOfTheStorage` | Parity beyond that limit | It loads with parity off, for the same reason. |
| `TestStripeIsEstablishedOnceItsRowsHaveLeftTheEncoder` | Format 1's count of the rows on an encoder | `TestFormat1CountsTheRowsOnOneEncoderAsOneSpare` |
| The oracle | A successor with under six spare shards; the target below 12 peers | It checks both. |
| The mutation of a commit's precondition | That another check caught it | It removes only the precondition. |
| `TestDashboardLabelsFiguresOfAFrozenArchiveAsOld` | Old figures shown as a failure | A failure must be marked as the last known state. |

These changes followed that review:

| Test | Change | Reason |
|---|---|---|
| `TestEveryReadDecodesWhenItsHolderFails` | Every document must be readable at once, and protected again after the repair. | It expected protection without up to four holders, which can use up a stripe's tolerance. |
| The oracle's P2 | It accepts the rescue of a former copy. | An evacuating former holder hands its copy off. A second reader found the exception as narrow as that. |
| `TestParityOnWhichADocumentDependsIsNotReleased` | The spare peer has less storage. | An evacuation now retains four rows instead of five, so its mutation survived. |
| `TestReleasedParityBesideAnUnnoticedLossOfAHolderLosesNoDocument` | Two of 20 peers are lost, and every peer is overfull. | A release now survives one unnoticed loss by itself, so its mutation survived. |
| `TestDocumentsOfEverySizeSurviveRepeatedRebuilds` | It counts the holder's documents after the kill, and still expects exactly that many rebuilds. | It once counted 7 and saw 6. The spread of a stripe can move a document while rotation is paused. |
| `browser.OpenPage` | Temporary directories are removed after the browser has ended. | A refused download once raced with that removal. |
| `TestSalvageRefusesAReceiverWithoutSpaceForParity` | It repeats the command while that does not know the new receiver. | It once failed so, probably because gossip beside six dead peers had not reached the command's contact. |

## Since `b7a371d7`

A reader who wrote none of the changes compared each with its former version, and injected bugs into seven tests. The changes that are not listed were mechanical, or only stricter.
The rules that changed: the staged commit, protection from a stripe's commit, cut stripes, and no handoff to a fatal receiver.

| Test | Change | Reason | Verdict |
|---|---|---|---|
| The simulator's setups, and its batches of stores | They import. | Only an import commits before its parity. | As strict. |
| Waits for protection before a fault | They also wait for the dispersal. | That was part of protection. | As strict. Other limits on the time to protection no longer cover the dispersal. |
| `TestFrequentlyOverwrittenDocumentStarvesNoOther`, `TestBulkLoadGoesBeforeItsEncodingForHalfAnEpoch`, `TestImportStoresAgainWhatIsLostBeforeItsProtection` | A delete and an import replace the overwrite. | They hold or count derivations. | As strict. |
| `TestFrequentlyOverwrittenDocumentCausesFewDerivations` | Now `…CausesOneDerivationForEachWrite`, with 25 writes instead of 50. | Each write awaits a stripe. | **Weaker, by design.** One seed has 48 writes. |
| `TestStripingWaitsForTheImportOfOtherGroups` | 16 documents a store instead of 2, and a leader outside the importing group. | The leader noticed the import by chance. | **Weaker:** the former test fails, since a leader misses a slow import. It still fails without the rule. |
| `stopWorkload` | It waits 138 s longer with parity. | The allowance of a staged store. | **Weaker, by design,** on the duration of the last stores. |
| The oracle's P5 | It excuses a fatal receiver. | The new rule. | **Weaker, by design.** It also excuses receivers in a stripe that cannot decode. |
| The oracle's T2 and E5 | A stripe owes 1 until it is established. Nothing is owed to a write under `parity=off`, nor a target below six holders. | T1; the other two rules are older. | Stricter for new stripes. It trusts the ledger's `IsEstablished`. |
| The oracle's E6, and `decodeBody` | They accept the column of a pending store, and of a member that ended during the read. | Staging; the client decodes by slot. | As narrow as their reasons. |
| The oracle's spare copies | A damaged copy may stay if its holder is destroyed and nothing decodes it. | E1. | The former check was wrong. |
| The oracle's failed reads | Only a reread clears one. | A concurrent read did. | A report after one failure still fails the run. |
| `TestUndispersedStripeRestrictsNoDocument`, `TestParityStaysOnItsEncoderIfOneHolderWouldGetTooMuch` | Now `TestUndispersedStripeKeepsAMemberOnlyFromItsEncoder`; the document is protected. | T1. | As strict for the new rule. |
| Six tests in `e2e/parity/confirmation_test.go` | They use format 1. | Only there is a version visible during its wait. | The same assertions. Format 2 has its own tests, but none of a depositor's evidence after a retry. |
| `TestAbsentPeersDoNotWaiveTheWait`, `TestRunningClientWaitsOnceParityIsOn` | They expect a refusal. | The staged commit. | As strict. |
| `TestKnownIssueDepositorCannotStoreALostDocumentAgain` | Removed. | Deposits are staged. | Untested in format 1, where it remains. |
| The known issues of the unconfirmed overwrite, the last holder and lone writes | Inverted. | Fixed. | Stricter. |
| The known issues of slow disks and of an encoder's slow uplink | They count failed stores, and await the dispersal on a quarter of the rate. | Staging; shorter rows. | They still show their cases. |
| `TestPartialStripeWaits…`, `TestDocumentWhoseParityFitsNowhere…`, `TestUpgradeCountsThePartialStripe…`, `TestLargeParityStreamYields…` | Larger documents. The last constructs its case. | Shorter rows. | As strict. The first and the last fail without their rules. |
| `TestOnlyTheEncoderOfAPendingDerivationGetsKeysAndColumns` | It expects four times the stripe's length. | Cut stripes. | As strict. |
| `TestRunningClientWaitsOnceParityIsOn`, and the new `TestRefusedOverwriteLeavesThePreviousVersionProtected` | Their writes have a timeout of 10 s instead of 3. | A receiver counts as stalled after half of the timeout, which a busy machine reached before the write was staged. | They first repeated failed puts, which was weaker. The single attempt and its assertions are restored. |
| `TestRotationWaitsOnlyWhileEveryReceiverIsFatal`, which is new | Its limit omits two requests for each committed handoff. | More receivers are admitted. | **More lenient,** but it still bounds the futile requests. |

The reader restored five tests. **Nobody else has checked these changes.**

| Test | It missed | Now |
|---|---|---|
| `TestOrdinaryWritesAreProtectedWithinSeconds` | Everything: its windows began at results, which now follow the parity. | They begin at the request. |
| `TestParityOnWhichADocumentDependsIsNotReleased` | Its mutation, since the rows had become shorter. | The spare peer has space for 4.5 of those rows. |
| `TestLargeParityMakesNoDocumentLate` | It failed, since its staged store outlasted the harness's timeout. | It imports, and checks until the dispersal, with the same limits. One run with a staged store also kept them. |
| `TestRestripingEndsAlthoughEachPlanStartsOneStripe` | Its packing, since staged stores get small stripes. Its mutation was still caught. | It imports. |
| `TestAwaitedDocumentIsProtectedAtOnce` | A dispersal after 15 to 20 s. | It has 15 s in all. |

The last changes of the previous section had no second reader:

| Test | Verdict |
|---|---|
| `TestStatusAgreesWithTheShardsOnTheDisks` | As strict: it expects an unprotected document exactly at a tolerance of 0. |
| `TestEveryReadDecodesWhenItsHolderFails` | The same reads. **Weaker on the flag:** "unprotected" passes until the repair, also where it is wrong. |
| `TestDocumentsOfEverySizeSurviveRepeatedRebuilds` | As strict: the count is still exact. |
| `TestReleasedParityBesideAnUnnoticedLossOfAHolderLosesNoDocument` | A harder case. Its mutation loses 100 documents. |
| `TestParityOnWhichADocumentDependsIsNotReleased` | The same assertions, but see above. |
| `TestSalvageRefusesAReceiverWithoutSpaceForParity` | As strict: only an unknown receiver is retried. |

## Failures in the full runs after the staged commit

| Test | Cause | Change |
|---|---|---|
| `TestSmallStreamWithoutARateCountsNoBufferedBytesAsSent` | The kernel moved the receiver's full window in 5 of 7,200 probes, once by 100 KB, which exceeds the test's stream. | The receiver fixes its buffer size. The window then moved in none of 15,829 probes. |
| `TestSmallArchiveKeepsItsPromises` | Its setup overwrites about 2,600 names singly. Staged, those made steady progress for 140 s, and used up the timer that detects a hang. | The timer starts again after them, as it does after the first stores. No check has changed. |
| `TestBenchScenariosReportTheirFigures/lone-puts` | The scenario's target is 30 s, but the wait for parity had moved into a write of 6 s. | `bench` repeats a refused lone put for 30 s, and measures the whole time. |
| Mutation "stripe with a deleted member stays" | With cut stripes, replacing any stripe after a delete also saves space, so the simulator test passed without the rule. | A new unit case, with a stripe that the running compaction has made, catches it. |
| `TestSmallDocumentsDoNotWaitForALargeOneWhoseParityFitsNowhere` | With cut stripes, the parity of its large document fitted, which the test reported. | That document has three times the size. |
| `TestRebuildFindsAndAvoidsAWrongRow` | It counted the derivations at its next poll, when the report had already started the replacement. | It counts them at the report. |
| `TestHolderIsMarkedSoonIfTheDirectoryOrAReaderTells` | The document had moved after the first pause, so the read did not reach the paused peer. | The second pause takes the current holder. |
| `TestFailedEncoderIsReplacedWithinSeconds` | A simulated disk did not report the delay of a hung derivation, as a real store does, so its peer accepted a row. | The simulated disk reports it. The test is unchanged. |
| `TestStalledSpliceClosesTheIdleSplicesOfItsPeer` | Under the race detector its other exchanges took 11 s, and the peer closed the stream that had sent no request. | That stream opens last. Without its stall, the test still fails. |
| `TestKnownIssueStallingFastReceivers...` (two), `TestKnownIssueRemovedWitnessKeepsItsLogBesideThreeCutLinks`, `TestKnownIssueEvacuationFillsEveryPeerButAWitness` | Fixed. | Inverted and renamed. The evacuations must end within 60 and 30 s, instead of 180 and 90. |
| `TestKnownIssueAlertMissesAnotherAddressOfOneNAT` | A wait now names a holder at an adjacent address. | Its second address is from another block. |

## Deposits and S3 tools

| Test | Change | Strictness |
|---|---|---|
| `TestKnownIssueDepositorCannotRepeatAnImportWithOtherTimes` | `TestDepositorRepeatsAnImportWithOtherTimes` | It asserts the promise, and a failure for other contents. |
| `TestRefusedBagLeavesTheStoredOneValid` | It also imports an amended bag again. | Stricter |
| `TestFinalizeBesideLateUpgraders` | The refusal names 6 required peers instead of 5. | Stricter: [five could store nothing](bugs/finalize-stops-every-store.md). |
| Three of the 14 known issues of S3 tools | They are restored unchanged. | [The others also happen against MinIO](client-limits.md). |
| `TestKnownIssueImportOnHomeLinksStarvesWrites` | Its bug is fixed. | `TestWritesOvertakeTheParityOfAnImportOnHomeLinks`, whose 10 overwrites must all succeed. So must 120 further ones. |
| `TestClassesAndParityMakeNoDocumentLateOnHomeLinks` | [Its derivations had up to five times the rate of real ones](bugs/simulated-derivations-overloaded-uplinks.md). | They share one rate. Every limit is unchanged. The `mixed` case still fails for a late document, but misses its share of protected ones, and is now `TestKnownIssueParityStaysOnItsEncodersOnMixedUplinks`. |
| The mutation that keeps a stripe's offset with new sources | `chooseSources` became a method. | The same mutation of the new text. |
| `TestKnownIssueLargeEntriesDeposeALeaderOnASlowUplink`, `TestKnownIssueInvitationHasNoIPv6AddressOfItsContacts` | Fixed. | Inverted and renamed. `TestKnownIssueLargeEntriesStarveWritesOnASlowUplink` shows what remains of the first. |

## Seized keys, misread labels and the count of a recovery

| Test | Change |
|---|---|
| The tests that call `ExpectAdoption`, and `TestEveryDocumentSurvivesTheLossOfItsMajorityAndItsHolder` | Stricter: a first run must report the exact `adopted_count`. A later run races with the leader, so `TestResumedRecoveryCountsTheCopiesOfAReturningHolder` checks its exact count in the simulator. |
| `destroyLargestHolder` of the encoder's tests, and the fixture of the Raft messages | A wait became a function, and the fixture got an optional answer. No check has changed. |

## Stripes and further seeds with parity

A second reader found that the lenient ones hide no loss. [The causes](staged-commit-checks.md#failures-of-further-seeds) have the seeds.

| Test | Change | Verdict |
|---|---|---|
| The oracle's T2 | Under `parity=off`, a write must leave the other members readable. It owed nothing. | Stricter |
| The progress oracle's spare copies | The 60 s of a staged version begin at the end of its store, or at that store's documented timeout. | **More lenient,** for the only copy of a version. |
| `runSleepingWitnessScenario` | A row has one `parity_epoch` more to rotate. | Unchanged for documents, and so for every run without parity. |
| `checkFinalReads` | A name may be refused if the group keeps a higher version of it below `unprovenBelow`. | **More lenient,** after a seed failed. The oracle already allowed that kept version, and the refusal is [documented](../docs/known-issues.md#a-recovery-keeps-what-it-cannot-judge). |
| The mutation "T2 new stripe restricts no document" | A test of the ledger catches it, instead of a script. | The same mutation. The check after the prepare now saves that script. |
| The mutation that prefers members to parity | The fills of `TestFillSpreadsNoWrongRow` are awaited, and their spread over holders decodes a member in either order. | `TestChoiceOfSources` catches it, and a new mutation covers that spread. |

| Test | Change | Effect |
|---|---|---|
| `TestDocumentationStaysWithinItsWordLimits` | The README may have 1,310 words instead of 1,100. | It has one line for each open cause. |
| The simulator's oracle for T2 | A mark counts as a loss only for a retired peer, or for a shard that is on no disk. | Stricter. A second reader added the latter case, without which it was partly weaker. |
| The promise checker | It takes a holder away after confirmed writes and deletes. A rescue reads at least once. | Stricter. The later phases keep their random streams. |
| The mutation "revoked holder is awaited" | It follows the new source text. | As strict. |
| `waitForAgreement` of the promise checker | It scans once more if its first complete scan ends after the grace period. | On home links one such scan reported rows whose stripes a witness log shows as removed a second earlier. A lasting difference still fails; a document's surplus copy gets the time of one more scan. |
| `TestClassesAndParityMakeNoDocumentLateOnHomeLinks/mixed` | Restored after a second reader's check. The known issue beside it uses the slower, realistic rate of derivations. | As strict. Its longest hold is 85.8 s of 90. |
| `TestWritesOvertakeTheParityOfAnImportOnHomeLinks` | It allows no failed write, and uses that realistic rate. | Stricter than its first version. |
| `accessRules`; `structs_v2.json` | A reader may send `AwaitProtection`; `ReleaseWitness` has a rule; the fixtures have the appended fields. | They follow the protocol. |

# Intermittent test failures

## A paused holder served a read

`TestClientWithUnreachableHolder/paused` once read a document from a holder that had been sent SIGSTOP. There were two
hypotheses: the process was still running, or the document had moved. A loop paused the holder of six archives on a
loaded machine, and then alternately read the thread states or read the document.

| `PausePeer` | Pauses | A thread was not stopped | The read was served | The document moved |
|---|---|---|---|---|
| Sends the signal | 8,088 | 1,473 of about 4,040 | 134 of about 4,040 | 0 |
| Also waits for every thread | 2,192 | 0 | 0 | 0 |

The product was correct. The harness now waits until `/proc` shows every thread stopped. The first version waited after
each signal, which would let the remaining witnesses elect a leader, so `PausePeers` sends all signals first.

The second hypothesis was never observed, but was possible: publishing an order waits for three peers. An archive that
starts with rotation paused now pushes that order to every peer.

## `danger --wait` omitted a lost document

`TestDangerListsCopiesThatAnEmptiedDiskLost` found a product bug. The command ends when the recorded damage equals the
copy count, and a copy with no trace on the disk was counted only once its group had recorded the damage. With lost
copies in two groups, the command could end between the two records. Such a copy is now counted from its discovery.
`TestLostCopyIsCountedBeforeItsDamageIsRecorded` withholds the record, and fails without the change.

## The test process reached 4.5 GB

The first guess came from the allocation profile: a recorded history kept its own copy of each 150 KB value that a read returned. Sharing them took the peak only from
5.2 to 4.5 GB. A heap profile taken during the run showed the rest. Package `testing` keeps a finished subtest's cleanup functions until its parent ends, and those
referred to two clients with a 6 MB cache each. The cluster now drops them, and the peak of `go test ./test` on 6 cores is 0.74 GB.

## An empty receiver file

On 2 cores, one case of `TestInterruptedHandoff` read an empty receiver ID. The breakpoint rewrote that file in place at each `Prepare`, and the test read it between the truncation and the write.
The file is now replaced by a rename. No limit, timing or assertion changed.

## A raid that destroyed nothing

`bench --scenario raid --parity off` exited with 0 in two runs of its test. The one that was examined had answered every read, so its 3 victims among 23 peers held nothing.
Without parity the raid follows the load at once, when the 150 documents of each of 4 groups are presumably still in the few batches of their stores. The scenarios that destroy peers now draw holders first.

## The suite took 28 minutes

| Cause | Measurement | Change |
|---|---|---|
| Each mutation rebuilt the core's dependents and the simulator. | One build took 25 CPU-seconds, and a typical run 1 to 5. | One executable has 260 of the 265 simulator mutations, each as a second body of its function. The stage fell from about 6 minutes to 161 s, on a busier machine. |
| Long scripts started in the order of their files, and shared their core with hundreds of seed workers. | Random seeds need about 1,800 CPU-seconds, a minute on 32 cores, yet the package took 880 s. | All tests start at once, and a run holds one of `GOMAXPROCS` slots. |
| The simulator and the model checker competed with the real processes. | Without them the real processes take 500 s, and left 45% of the CPU time idle at one sample. | They run with `SCHED_IDLE`. |
| The race stages mostly wait. | | The mutations run beside them. |

The simulator's profile is flat: allocation has 19%, the oracle 13 to 28%, and the codec 11%. Only `observeDeletes`, with 5% in large archives, was cheap to remove.

## Tests that were changed after they were written

A model that wrote none of them judged each change.

| Commit | Change | Finding |
|---|---|---|
| fd0ea5e | The shards' copy count is taken in a round without handoffs. | As strict. The count is still exact, a round repeats only on evidence of a handoff, and record counts and exit codes are checked in every round. |
| 44502e9 | Three assertions expect "unreachable" for a revoked peer. | They follow an intended change, but any connection failure has that code. They now also require the cause. |
| 9da35cf | The hot key gets twice the writers, but 5 reads instead of 10. | The reads are 10 again, and pass. |
| 9da35cf, 565961f | The oracle checks more wipes and counts unfinished writes as unknown; convergence needs the newest route. It skips unrecovered records, and unfinished reads. | Stricter or necessary. No seed or limit changed. |
| 208725a | The dashboard test waits for "disk empty". | The page shows it exactly when progress is 1, the old condition. |
| 7fadffa | The history workload has a client timeout of 1 s. | The checker is unchanged, and now also sees unknown outcomes. |
| 3ee8f70 | A duplicate helper was removed. | The same checks. |
| b56f84e | `bench` repeats a refused read-back. | **More lenient**: a first refusal no longer failed the run. It does again, and the repetition only verifies contents. Its test reached the repetition in 5 of 8 runs, and now did in 4 of 4. |
| 3f2d133, 8eec731 | The abandoned founder gets a claim, and recruits for 20 s before it polls. | Stricter. The assertions are the same; only the new check of founders is reset. |
| e2894e4, 8edda6d | A pause waits until every thread has stopped. | As strict. The fault is the same, and no limit changed. |
| 3f2d133 | The recovery scenario lost two guards. It requires a lost majority only with `--accept-stale`. | Stricter. The remaining guard is the documented condition of P4. |
| 5b0ad5d | Convergence accepts an unrecovered record. | Necessary. It applies only if the copy was destroyed or deleted, and a new check requires every other copy to be adopted. |
| c9c7f2e | An order's confirmation has 30 s. | A timeout of the product, which now includes an fsync. Three confirmations are still required, and no test's limit changed. |
| 069aa5e | `Offer` may use two paths. | As strict. Other roles are still denied on both. |
| 4960b11, 7583007 | The promise checker compares epochs separately after a group's loss, and takes an unconfirmed row of a failed listing as a refusal. | As strict before the loss, which has its own final state. |
| Several | Shared assertions, shared sleeps, one copy of each recorded value, removed breakpoints that no test armed. | The same checks. |

## A salvage to slow receivers was close to the limit of a command

`TestKnownIssueSalvageOverloadsItsOnlyReceiver` failed in CI, because the harness killed `salvage` after its 2 minutes. The command moves 16 MB to a receiver with an uplink of 200 kbit/s.
With about 8 s of setup, eight runs at `0d460566` took 88 to 113 s. Of twelve at `387f756e`, nine took 87 to 125 s and three reached the limit. [Two faults of the system](bugs/salvage-to-a-limited-receiver-restarts.md) caused half of that time. The test is unchanged.

## `recover --seized` omitted the documents of a sleeping holder

`TestRecoverSeparatesLostDocumentsFromThoseOfSleepingPeers` once got an empty list of waiting documents. The code had two possible causes, and the log could not tell them apart. Both are removed.

- **The product.** The administrator named a silent peer to the leaders only if its own directory had no report of that peer's absence. A leader applies a report 8 s after it arrives, so in between nobody excluded the peer.
  `status` and `audit` counted its shards in the same window. A peer is now named during the first 2 minutes of its absence too.
- **The harness.** `PauseRotation` returned when three peers had the order, so a document could move after a test had noted its holder. It now waits until each peer that answers has the order and no handoff.

## A peer without a saved directory forgot its damage

`TestPeerThatLostCopiesAcceptsNothingUntilCleared` found a product bug. An emptied peer asks eligible peers for the fault that it had announced. Until its first save, or on a new disk, its table has only the
invitation's contacts, which have no format version and so are ineligible. It asked nobody. It now asks those too. The test removes the directory file, and failed at once without the change.

## A recovery reported 289 of 301 documents as adopted

None was unrecovered. The first guess was that the leader had adopted the others, but it resumes a recovery only after the administrator's run has recorded its peers. The remaining explanation, which was not reproduced,
is a repeated `Adopt` for one holder, whose answer is `CodeAlreadyApplied`. A run that started the generation now counts that too. A copy can still move between the two attempts, so the tests take the exact count from the ledger. [That case was later reproduced and fixed.](bugs/adopted-count-omits-moved-copies.md)

## Margins

The tests on a real clock ran on 12 cores with two to three times CI's load for each, and each wait logged its used and its allowed time.

| Finding | Measurement | Change |
|---|---|---|
| `TestExportBesideAPausedHolderWaitsOnlyOnce` failed. It timed the disk. | Of 16 exports of 8,000 files, 5 exceeded the 30 s, with up to 96 s. Their files appeared at a steady 64 a second or less, with no gap of a timeout, while 6 GB of other tests' pages were dirty. | Both exports of that size write to a tmpfs. |
| `TestBytesPerRecord` was one byte from failing. | 357 to 360 bytes in 40 runs, against a limit of 360. | The mean of four ledgers gave 358 or 359 in 12 runs. |
| `TestSweepReportsExactlyTheSilentTargets` failed in 5 of 52 runs, on a simulated clock. | The order of goroutines gives 555.9 to 560.4 s, against a limit of 560. | That case takes the mean of eight sweeps. |
| `TestVanishedWitnessRevealsNoDocumentADayAfterItsDelete` failed with 8 "recovered" bytes. | The first 8 bytes of a sealed object have 7 of version and lengths. With 22 pairs of equally long names, they match in about 8% of the runs. | The comparison starts after them. |
| The linearizability check of `TestRotationSurvivesRandomKills` timed out under the race detector. | Many writes had an unknown outcome, and the search is exponential in those. | Unknown deletes and unread unknown puts are counters in the model. |
| `TestSmallArchiveKeepsItsPromises` reached its hang timeout. | Its first stores take 6 s alone, and took 40, 66, 142 and 287 s beside the other tests. | The timeout starts again after them. |
| About ten tests built the previous release at once. | One build takes 160 CPU-seconds with an empty cache, and 3 with a filled one. A developer's machine never shows this. | The builds are serial. |

## Other waits above half of their 2 minutes

The harness logged each command and wait in three runs of the suite on a shared machine.

| Wait | Longest | Cause |
|---|---|---|
| `FillPeer` on three mounted file systems | 69 to 88 s, all in one run | Probably the shared disk. On an ordinary file system, two copies need 6 to 37 stores and under 3 s. |
| `bench` in `TestBenchOnHomeLinksReportsItsReferences` | 80 s | Mostly its fixed phases: it takes 74 s alone. |
| `bench` in `e2e/handoff` | 73 s | Not examined. |
| `TestMonthlyLimitHoldsAtTheNetworkInterface` | 69 s | About 8 MB at the upload ceiling of 1 Mbit/s. |
| `TestPeerHandsOffBeforeItsHoursEndAndReturnsWithTheNext` | 64 s | The test's active hours. |
| `TestReceiverCutOffAfterCommitKeepsItsCopy` | 61 s | The time after which a document is overdue. |

## A saved record of an earlier fault

`TestPeerThatLostCopiesAcceptsNothingUntilCleared` waits until half of the peers have saved a disk fault, because only they can restore it. Its second fault followed the first within a second,
so the saved tables probably still had the first. The wait then ended at once, and the peer was killed before it had announced anything. The test now waits for the cleared record in between.

# Final check of the promises

A model that wrote none of the code listed the promises, wrote a checker of its own, and ran it on real processes. It shares nothing with `test/promisecheck` or `test/history`, and is not in the repository.
[Earlier checks](promise-check.md) had no parity or tested one feature at a time, so this one mixes all features in each run.

## Promises

| Source | Promise | Check |
|---|---|---|
| P1, P4, E3, E4 | `put`, `rm`, `get` and `stat` are linearizable, with preconditions. No deleted document returns. | A search for an order of each name's calls |
| P1 | Versions increase. A refused write changes nothing, and a retry with its token applies once. | Each value is unique, and has one version outside a key rotation. |
| P1, E1, L1, L2 | No wrong byte, and no read joins two versions. | The checker generates each range again and compares it, also for a read that broke off. |
| P2 | One holder; a former one serves nothing stale. | An epoch has one holder in all listings. Some reads ask only the previous holder. |
| P3, E1, L3 | One copy remains, also after a rebuild and the holder's return. | `inspect` of every disk, against the records. No ended version keeps a chunk. |
| P5 | A document moves within its epoch plus 60 s. | A listing every 3 s. A fault of the holder or of over two peers restarts the time. |
| Parity, E5 | A protected document outlives its holder, also beside deletes in its stripe. | Every name is read at the end. It may be unreadable only if a destroyed disk had it, and no answer had called its contents protected. `VerifyParity` decodes each small one. |
| Listings | Each name that exists throughout appears once. | Each entry and each omission counts as a read. So do those of `attest`. |
| Collections | Scope and hold bind. A key rotation keeps contents and evidence. | Forbidden calls of five credentials; no overwrite or delete takes effect under a confirmed hold; `check-attestation` |
| Danger | Safe means empty. | The peer is killed as soon as `danger` or `alert` exits with 0. Its copy store and log must have only zeros. |
| Old and empty disks, recovery | They cause no wrong answer. | The same history |
| Secrecy | No peer's file has a name or contents. | A search for markers |

## Method

32, 36 or 40 peers run in their own network namespaces, with 8 groups, an epoch of 15 s and `rebuild_after` of 15 or 25 s. All else is the default.
For 270 or 300 s, about 35 clients use the Go package, the command line and S3. They write Zipf-distributed hot names, 1,000 rarely written documents, three of 64 to 67 MiB, and two collections. Some Go calls have deadlines of 1 to 60 ms.
One collection's key is rotated and the other's hold is switched. A gateway, large uploads and key rotations are killed.

Four sequences of faults run at once:

- Kills, pauses, reboots, and cuts in one or both directions, for 1 to 9 s: of one or two peers, a leader, a whole group, or 40% of the peers.
- Absences of 35 to 100 s, so that holders return after a rebuild.
- SIGTERM, `alert` and `danger`.
- About every 45 s a disk is destroyed. The peer stays away, is revoked, or returns with an empty or an old disk. From seed 4 on, 320 of 400 fresh documents are deleted at that moment.

After the count of copies, further holders are destroyed and every name is read again. From seed 5 on these are 3 to 7 witnesses of one group, followed by `recover` and 6 s of load. They are drawn again if `revoke --dry-run` predicts a loss.

**The checker can fail.** It found each of 22 faults planted in a real record, such as a stale read, a returned document, an ignored precondition or hold, a truncated read, a spare copy and a lost protected document.

## Runs

All nine runs passed. They ran on 4 cores of a shared machine, mostly two at a time. The seed fixes the draws, but not the schedule.

| Seed | Commit | Peers | Calls | Faults | Destroyed disks | Decoding reads of Go clients | Unprotected versions lost | Longest hold, of 75 s |
|---|---|---|---|---|---|---|---|---|
| 2 | 75d1e6cf | 36 | 43,023 | 78 | 9 | 538 | 0 | 26 s |
| 3 | 75d1e6cf | 36 | 34,113 | 72 | 8 | 422 | 1 | 17 s |
| 4 | a2f2dffa | 36 | 30,247 | 73 | 8 | 351 | 3 | 19 s |
| 5 | 51e005e7 | 40 | 31,371 | 67 | 14 | 245 | 1 | 20 s |
| 6 | 25a1784e | 32 | 29,087 | 69 | 9 | 295 | 0 | 23 s |
| 7 | 17971796 | 36 | 18,715 | 59 | 9 | 187 | 2 | 21 s |
| 8 | 69b2cea0 | 40 | 26,635 | 65 | 13 | 234 | 2 | 18 s |
| 9 | 2dcb61b5 | 32 | 33,286 | 66 | 9 | 335 | 0 | 21 s |
| 10 | 81e4e0ed | 36 | 49,439 | 66 | 9 | 388 | 0 | 19 s |

Together they have 295,916 calls, 615 faults, 1,825 reads and 89 stores of large documents, 1,197 complete listings, 82 attestations, 23 finished key rotations, 80 evacuations and 6 recoveries.
At least 279 documents were rebuilt before their holder returned. Seed 1, a trial of 100 s, failed because the checker took an error report for a document's bytes: see the findings.

The same checker then ran on the final core, with seeds that had not been used. It found no violation, and again all 22 planted faults in the first record.

| Seed | Commit | Calls | Faults | Decoding reads of Go clients | Unprotected versions lost | Longest hold, of 75 s |
|---|---|---|---|---|---|---|
| 41 | 6929fc18 | 67,033 | 75 | 650 | 0 | 16 s |
| 42 | 06d05ba9 | 69,940 | 69 | 648 | 1, which was 4 s old | 14 s |

## Findings

No protected document was lost, and no answer was wrong.

| Finding | State |
|---|---|
| Nine versions were lost with their holders before they had parity, one of them a chunk of a large document. Their reads were refused. Seven were at most 5 s old; two were 25 s old, in a run before [early stripes](early-stripes.md) and after a split. | [A known issue](../docs/known-issues.md) |
| `get NAME - --json` prints its error on stdout, where the document would be. The exit code is right. | Kept, because `c229af4` documents it. The help now says so. |
| `attest` exits with 1 and `not_found` if a document is deleted while it runs, although a repetition can succeed. It writes no file. | Open |
| With seed 4, ten small documents of a revoked holder were still not rebuilt after 100 s. They stayed readable. | No time is promised. The repair budget is the probable cause. |
| With seed 2, `tolerated_loss_count` was 1 a minute after the faults, with 32 peers left and 4 degraded stripes. | `status` reported it, and two further destructions lost nothing. |

## Not checked

- A reboot gives the peer a new boot ID and removes its volatile files, but drops no unsynced write. No disk is full or damaged, and every link is fast and dialable.
- The recovery runs without concurrent writes, because its flags suspend P1 for those.
- E2, what parity reveals, and whether an old key opens later contents. Nor that no rebuild precedes `rebuild_after`, or the expiry of uploads (L4), which outlasts a run.
- Refusals during faults are counted, but not compared with what parity could have decoded.

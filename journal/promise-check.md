# Independent check of the promises

`test/promisecheck` was written from the documented promises, as a black box. docs/promises.md lists what it checks.
All runs used a 4 s epoch, 5 witnesses and dropped packets, on a shared 32-core machine with a load average of 200 to 550.
Operation counts therefore say nothing about speed. Runs with 24 peers or fewer had at most 8 cores.

## Runs

| Seed | Commit | Peers | Clients | Faults for | Operations | Faults | Result |
|---|---|---|---|---|---|---|---|
| 992060322 | aae9026 | 16 | 24 | 25 s | 6,900 | 13 | pass |
| 402683724 | aae9026 | 100 | 64 | 90 s | 32,389 | 67 | pass |
| 924634109 | aae9026 | 20 | 40 | 80 s | 10,499 | 27 | **10 lost objects not listed** |
| 428080907 | aae9026 | 20 | 40 | 80 s | 16,784 | 26 | pass |
| 480507804 | 2513522 | 100 | 64 | 100 s | 36,606 | 75 | pass |
| 48259119, 651571358, 140734360 | 2513522 | 16 | 40 | 90 s | 68,789 | 82 | pass |
| 79861359 | 01d6318 | 100 | 256 | 100 s | 74,253 | 73 | **undecided** for 4 hot names; the other checks pass |
| 79861359 again | 01d6318 | 100 | 256 | 100 s | 82,297 | 75 | pass, from the saved record with the final search |
| 852475346 | c7f35d1 | 16 | 200 | 80 s | 24,664 | 23 | pass |
| 501051510 | 6162308 | 100 | 128 | 90 s | 108,659 | 69 | pass |
| 447007352 | 6162308 | 24 | 24 | 60 s | 17,661 | 27 | pass |
| 658532885 | cd7ce0c | 100 | 128 | 90 s | 103,702 | 71 | pass, in 122 s with the build |
| 924634109 again | cd7ce0c | 20 | 40 | 80 s | 45,304 | 28 | pass |

The longest tenure without a fault of the holder or a widespread one was 20.7 s, against the bound of 64 s.

The product's fault, that lost copies were not listed, is in [lost-documents-in-listings.md](lost-documents-in-listings.md).

## The checker's own faults

**Porcupine's search did not finish** with 256 clients, about 100 of them on six names: no verdict in 30 s for 4 names.
Fewer clients would have hidden that. The record of that run was deleted by mistake, so it stays undecided; the same seed gave
a second record with the same problem.

| Step | Effect |
|---|---|
| A write of unknown outcome applies only when an answer needs it; puts are ordered by version; a version's reads precede the next write | Enough for 64 clients, not for 256. |
| A greedy search proposes an order, and porcupine judges intervals narrowed to it | 4 of 6 hot names in under 1 s. Two still took over 29 s: 33 open writes, in chains of 3. |
| Try one of several interchangeable writes | The whole record of 82,297 operations in 1.3 s. |

Narrowing can only reject more histories, and "no verdict" counts as a violation.

**The first workload missed a leader that answers without `ReadIndex`.** Busy clients leave a deposed leader before it can
answer. Now a client stays idle during each pause, and reads just before the peers resume. That found the planted bug in one run.

## Planted bugs

Each was built with `go build -overlay` and run with `-binary`, seed 7 and 14 peers.

| Bug | Result |
|---|---|
| The leader answers reads without `ReadIndex` | Missed at first, see above; then 2 names not linearizable |
| The commit ignores preconditions | 8 names not linearizable |
| A lost copy is "not found" | 26 names not linearizable |
| A peer is empty without seats *or* without copies | 4 safe peers with data on disk |
| The sender wipes after a failed stream | 1,018 missing copies seen, 38 at the end |
| A quarter of the peers never hand off | 72 violations of P5 |
| A quarter of the peers wipe only while they flee | 13 violations of P5 and 3 unfinished evacuations; interrupted before the final scan |
| Holders schedule no rotation | Not a violation: the leaders' reminders moved every object within 34 s |
| The sender wipes on the receiver's reply of success | Missed. The reply follows the commit. |
| A pending copy is judged obsolete | Missed. The simulator catches it (`TestPlantedBugsAreCaught`). |
| `isInDoubt` in the client is always false | Missed twice. Unknown outcomes were still reported, so the edit may have had little effect. Relabelling the 164 unknown outcomes of a real record as refusals made 19 names fail. |

Bugs that need a fault within one particular millisecond are rarely hit by 70 random faults. The simulator and the breakpoint tests cover those.

After the last product change (the random source of directory pulls), seed 939828707 passed every check with 100 peers, 124,047 operations and 69 faults.

# Second check: recovery, orders, addresses and large snapshots

Another reader listed the promises again, from the documents, and compared them with the checker.

| Promise | Before | Now |
|---|---|---|
| P1 to P5; the meaning of each answer; an empty safe disk; lost copies are listed; SIGTERM; no plaintext; old and empty disks | Checked, and each check fails on an altered record | The same, with 8,000 more names in one group |
| A recovery serves no older version; runs may be concurrent and interrupted; it does not start on a living or cut-off group | No recovery ran | Linearizability across a recovery, and two new checks |
| A confirmed order is on three disks, and on each confirming alerted peer | Not checked | The peers are paused when the command returns, and their files are read |
| A safe disk has at most 8 + 32 addresses, and none after `leave` | Not checked | Every file of the disk is searched |
| A snapshot of several parts, encoded while commands apply | One part | All witnesses of the large group are replaced under load |
| Roles, revocation's effect, S3, `--accept-stale`, a survivor's unapplied deletes, unreadable copies, unsynchronized writes, erasure of replaced files, P5 in a split | Other tests | Still only other tests |

The limit of 32 contacts can fail only above 33 peers. For an alert only the alerted peers' disks are read, since other faults change the rest.
In the 2 s before the loss the clients send only unconditional puts, and a refused one counts as unknown: the documents permit
a recovery to undo a delete or apply a refused store of that time.

## Runs

The machine was shared.

| Seed | Commit | Peers | Clients | Faults for | Operations | Faults | Result |
|---|---|---|---|---|---|---|---|
| 953448245 | b34d2fb | 24 | 24 | 60 s | 35,846 | 26 | pass, with the earlier checker |
| 236484039 | b34d2fb, checker before 4960b11 | 14 | 8 | 10 s | 44,875 | 12 | **6 names not linearizable** |
| 16423835 | 4960b11 before its rebase | 24 | 24 | 60 s | 77,446 | 35 | pass |
| 364216285 | the same | 100 | 128 | 90 s | 250,290 | 72 | **3 listed rows from a closed group**; 159 s |
| 236484039 again | 7583007 before its rebase | 14 | 8 | 10 s | 47,683 | 12 | pass |
| 1 (`go test`) | 3ef9a5d | 14 | 8 | 20 s | 40,465 | 17 | **`events` was refused** |
| 1 (`go test`) | 4ba8a3a | 14 | 8 | 20 s | | | pass |
| 201064632 | 4ba8a3a | 100 | 128 | 90 s | 110,565 | 75 | pass; 404 s at a load average of 300 |
| 840667884 | 1195ceb | 24 | 24 | 60 s | 52,950 | 31 | pass |
| 520274987 | 1195ceb | 100 | 128 | 90 s | 90,200 | 63 | pass; 335 s at a load average of 270 |
| 130469845 | 1195ceb | 24 | 24 | 60 s | 54,241 | 37 | pass |
| 140507375 | 5b997b0 | 100 | 128 | 90 s | 180,682 | 70 | pass; 259 s at a load average of 270 |
| 41740250 | 023e009 | 100 | 128 | 90 s | 211,531 | 77 | pass; 188 s at a load average of 130 |

The product's fault, that `rm` of an absent name succeeded during a recovery, and the review of these changes are in [group-recovery.md](group-recovery.md).

## The checker's own faults

**A closed group lists names.** `ls` shows the survivor's records, marks each with the damage `unrecovered`, and fails as incomplete.
That is deliberate, and lets the operator see what an absent peer held, but no document said so, and the checker dropped the mark.
A marked row of a failed listing now counts as a refusal. An unmarked row, or a marked one in a complete listing, is still a read.
The table that `ls` prints without `--json` does not show the mark, only the final error.

**The first fault could precede the event stream.** With seed 1 it killed every peer as `events --follow` started, so the command
was refused, correctly. The faults now begin after the first event.

## Planted bugs

Each was run with seed 7, 14 peers and 30 s of faults.

| Bug | Result |
|---|---|
| An order is confirmed before it is saved | 5 violations |
| A safe peer keeps every address | 8 violations |
| A rebuilt group is open from the start | 1,437 answers or reports from a closed group, and 12 names not linearizable |
| A higher version does not replace an adopted one | 214 names not linearizable |
| A recovery ignores silent witnesses | Missed by the random faults. A cut-off majority is now a fixed step, which catches it. |
| A record that a command touches during a snapshot is encoded with a wrong version | Missed at first, since encoding takes milliseconds. With 64 more clients during the replacement: 67 names not linearizable. |
| Such a record is not preserved at all | Missed, and not repeated with those clients. A receiver rejects a snapshot with a wrong record count, which probably hides it. |

## After the last fix

At 55765f9, `-peers 100 -clients 128 -duration 90s` with seed 160722175 passed all 17 checks: 278,961 operations, 73 faults, and one rebuilt group.
So did 50,000 simulator seeds from 2000001 and 6,000 recovery seeds from 2100001.

# Third check: failing disks, sick peers and the return of revoked peers

A reader who wrote none of the product compared the promises with the checker again.

| Promise | Now |
|---|---|
| P1 to P5 and the other 17 checks | Also under bit flips, torn appends, read errors, bad reads, write errors, a full tmpfs and a peer that cannot dial |
| Only the group's answer wipes; the last intact copy is rescued; small damage stays small; an empty disk is always reachable | One check each |
| One `revoke` and `recover-group --all` beside absent peers; revoked peers return to old caches; `salvage` | Linearizability across them, and two checks |
| Expiry of absent peers, frozen and copy-on-write file systems, a damaged disk accepts nothing, roles, S3 | Only other tests |

`strace` alters the system calls on one file, so the shipped executable runs. The new kinds have their own schedule, so that they displace no earlier fault.
Two checks accept more than before, each only where a new fault explains it: a refusal as `corrupt`, and the addresses on a full disk.

## Runs

The load average of the 32 cores was between 100 and 800, which weakens every finding about time.

| Seed | Product | Links, peers, clients | Operations | Faults | Result |
|---|---|---|---|---|---|
| 1 | 5456436 | loopback, 14, 8 | 79,410 | 26 | **2 peers did not start** |
| 506601464 | 5456436 | loopback, 30, 12 | 95,764 | 56 | **3 peers did not start** |
| 870422152 | 5456436 | mixed, 20, 8 | 37,318 | 25 | Linearizable. **5 stalled evacuations, 31 violations of P5, a recovery over 60 s.** Interrupted in the second phase. |
| 693429309 | 460eb15 | home, 70% outbound-only, 36, 12 | 43,222 | 34 | Linearizable. **2 peers did not start, 9 addresses on a safe disk, a recovery over 60 s.** Interrupted in the second phase. |
| 415587945 | 460eb15 | mixed, 20, 8 | 62,989 | 31 | **2 peers did not start.** Interrupted in the last reading of the last phase, which left 4,249 reads refused. The other 21 checks pass. |
| 1 | 2468682 | loopback, 14, 8; on tmpfs | 69,425 | 24 | pass |
| 388793267 | 2468682 | loopback, 24, 12; on tmpfs | 77,647 | 29 | pass |

## Findings

| Finding | Cause | State at this check |
|---|---|---|
| A peer does not start, so its intact copies are stranded | A failed fsync of the copies or the witness log, a failed write of `revision`, or one wrong bit of `state` was fatal. | Fixed in 5a108fd. `doctor --clear-damage` still fails until `danger --clear` has replaced a damaged state. |
| None of five evacuating witnesses of the large group is replaced in 64 s | Not proven. Recruitment did not fail, so probably no learner was promoted, and nothing logs why. Another seed took about 7 s for each witness. | Open |
| A holder keeps 31 objects for 64 to 70 s | The first five were on a peer behind a symmetric NAT, while half of the dialable peers evacuated. The others had probably all become witnesses. | Open |
| `recover-group` takes 130 s for 8,000 objects on home links | Probably the read and the command for each name, 64 at a time. With `--reply-timeout 1s` it also called 20 of 20 running peers unreachable. | Open |
| A safe disk has 9 addresses outside its identity file | Not proven. The choice of 8 changes with eligibility, and the kill may have interrupted a replacement of the file. | Open |
| A disk with only missing copies keeps all 37 addresses, although the volunteer is told to switch off | The promise covers only exit code 0. | Open |

## Planted bugs

| Bug | Result |
|---|---|
| A start erases damaged labels | 1,444 copies wiped without an answer, on 2 peers |
| A spare copy of a corrupt record is obsolete | 3 of 3 rescues fail |
| A label is not repaired | One flipped bit makes a copy unreadable |
| A returning peer answers before its check, and a client trusts the first view | **Missed twice**, the second time with the revoked peers partitioned from the others for over 4 s. Both runs restarted them, and none resumed a paused leader. The simulator has these mutations. |

## Review of the changed tests since 812c015

| Change | Verdict |
|---|---|
| The mutation test counted any failing seed | **Too weak, fixed.** The seed must pass without the mutation. |
| The test of revoked and expired certificates skipped a message if any role may send it with that standing | **Weaker, restored.** |
| 192 groups in `TestHolderWithABacklog…`; a wait of 40 s in `TestReceiverSendsItsCommit…` | **Reverted.** Both pass without the change. |
| `TestSlowdownThatHasEnded…` calls every peer | Stricter. Its former form no longer catches its mutation. |
| The simulator cancels 15% of operations, runs the shipped client, and runs in parallel | As strict. A cancelled write is still judged as refused or unknown, and trace hashes are still compared. |
| `--force`, `--overwrite`, `StatRecord`, `RecordsOnly` | As strict: each selects the former behaviour. The checker's commands use the new `stat` and `ls`. |
| The oracle accepts damage after two failed reads, rescues, and retained or unlisted copies | Accepted. Each needs an injected fault or a recovery, and two new checks bound a rescue. It accepts any sender for an adopted record, and counts failed reads over a copy's whole life. |
| The oracle ignores an uninformed peer that was given up | Accepted. The clients' history still judges it. |
| The log and label tests; a foreign caller is unreachable instead of denied; an expired client completes a handshake | As strict for the new behaviour. The access test denies that client's requests. |
| Deleted tests of earlier releases, the proxy's delay and the client's directory pull | Their code is gone. The other deleted tests were moved or replaced. |
| 6 more minutes for the checker on home links | Accepted. It bounds no promise, and every 60 s limit stands. |

## Review of the checker's changes in f73b401

| Change | Verdict of a reader who did not write it |
|---|---|
| A refusal as `corrupt` or `missing` passes if damage explains it | **Weaker, narrowed.** While any peer's reads failed, it passed for every object on every peer. It now needs a sign that this peer had the object. A copy that stayed on the damaged disk still excuses its object for the rest of the run, as a destroyed one always did. |
| A full disk skips the address limit | **Weaker, fixed.** It also skipped the limit of the identity file, which needs no write. |
| The hang timeout starts again for each new phase | As strict. The earlier phases share the same timeout as before. |

# Fourth check: home networks to the end, and the new read path

A reader who wrote none of the product repeated the check. Plain gets and stats already took the quorum read, but no get was
conditional or `NoWait`, and two gets of one name seldom overlapped on one connection. A quarter of the gets now have each option, and a quarter
of the writes have two gets on each side. "Not modified" counts as a read of the cached contents.

| Planted bug; seed 7, 12 peers, interrupted after 35 s | Result |
|---|---|
| None | Linearizable |
| A get accepts a shared download of another version | 3 names not linearizable |
| `UnlessVersion` also matches a later version | 6 names not linearizable |

## Runs

Each had 10 cores of a shared machine. Those with `-links` kept their disks on tmpfs. The load average was 75 to 430 during the first four, and 10 to 90 afterwards.

| Seed | Product | Links, peers, clients | Operations | Faults | Longest hold duration, of 64 s | Result |
|---|---|---|---|---|---|---|
| 327155135 | f55fcb5 | loopback, 24, 12 | 96,929 | 40 | 7.6 s | pass |
| 623627698 | f55fcb5 | mixed, 20, 8 | 66,540 | 40 | 23.1 s | pass |
| 718154152 | f55fcb5 | home, 70% outbound-only, 36, 12 | 72,768 | 52 | 17.3 s | pass |
| 161862389 | 818e384 | mixed, 20, 8; the new workload from here on | 61,084 | 37 | 26.3 s | **Aborted in the last phase: two groups "closed" after 60 s.** A fault of the checker; see below. The partial record fails only the coverage check. |
| 211064660 | f946774 | loopback, 24, 12 | 142,196 | 42 | 9.7 s | pass |
| 969811555 | f946774 | mixed, 20, 8 | 69,368 | 37 | 10.1 s | pass |
| 437960888 | f946774 | home, 70% outbound-only, 36, 12 | 78,575 | 55 | 21.7 s | pass |

No run with `-links` completed a mass loss without a survivor: only the aborted one drew it. The documents are too small to fill an uplink.

## The checker's own faults

**It judged an old poll.** `recover-group --all` polled two groups just after their witnesses had returned, and reported that they awaited an election. The same run then spent about 130 s on
the large group, so the checker started no other. The record shows that both groups acknowledged puts 25 s after the return.
Such a group now counts as open if, and only if, it acknowledged a put within the same 60 s. A second reader accepted that, with one **open gap:**
a group that takes a put, is then rebuilt, and is reported without a generation by a later run would pass this step. The later steps still need it open.

**It counted a blocked group as rebuilt,** because its report has the planned generation, and so did not compare its epochs across the loss. It now does.

## The third check's open findings

| Finding | Now |
|---|---|
| Five evacuating witnesses are not replaced in 64 s | It did not recur, with the limit unchanged. Snapshots were rewritten in between, but the cause was never proven. |
| A holder behind a symmetric NAT exceeds P5 | It did not recur. If every dialable peer is a witness or evacuates, that holder reaches no eligible receiver, and P5 does not apply. The record cannot show that, so the check is unchanged, and stricter than P5 in this case. |
| `recover-group` is slow on home links | **Open,** and bounded by no promise. The recovery of 8,000 objects took 126 s without a survivor, 64 and 77 s with one, and 9 s with one on loopback. By reading: a header read and a command for each name, 64 at a time. The report on the other groups is as old as the run. |

## Review of the changed tests since f605b81

| Change | Verdict |
|---|---|
| The oracle does not protect a version that a group adopts while it awaits a witness | **Its premise was unchecked; fixed.** The oracle now fails if such a group answers anything. |
| That version counts as newest if its copy is lost; the oracle follows the handoffs of a generation that is being replaced | Accepted. The first needs an injected loss. The second keeps the version, and moves the protection to the receiver. Each has a script. |
| The oracle accepts a copy that was written after its listing | Accepted. It excuses only keeping a copy that the group cannot judge, as documented, and no read or wipe. |
| `TestRecoverAllGroupsAfterMassLoss`, `TestRecoverGroupWaitsForUnreachableWitnesses` | Stricter about which groups start. **Each lost an assertion.** A blocked group must again name its witnesses, and a finished one must await none. `TestSleepingWitnessSeeds` checks that the ledger is merged. |
| Simulated rotation may fail 0.5% of its handoffs | **Weaker, restored** to none in the two tests that had that limit. |
| Four simulated cases may take the epoch plus 20 s instead of 10 s | **Restored for two,** the storm and equal uplinks at 85%, whose five seeds meet it. **The other two are missed targets:** 72 to 78 s beside household traffic, and 76.7 s on unequal uplinks at 85%, at an epoch of 60 s. |
| `--accept-loss` in the recovery tests | As strict. The product now demands it, and the assertions are the same. |
| 39 instead of 40 objects in `TestQuotaHoldsUnderConcurrentWriters` | As strict. Labels now count, and the bound on disk usage is unchanged. |
| `TestExpiredArchiveIsRenewedRemotely` awaits no election | As strict. The wait was setup, and raced with the expiry. |
| `TestPeersAnswerEmptyAndOutOfRangeFields` sends no `Instance` to a peer under its own key | As strict. That stops the peer by design, and other peers still get it. |
| The snapshot tests; the breakpoint at `appendCommand`; `syncfs` only from Linux 5.17; the dashboard's token | Stricter: half the allocation, every proposal, fewer kernels, and no access without a token. |
| The removed fixture of `GenerationClaim` | As strict. `stored_structs.json` pins its four fields in both files that store it. |
| `ConfirmRead` instead of `Locate` in the forwarding tests | As strict. A follower now answers `Locate` itself. |
| Simulated streams share links; small ones bypass them | Accepted. The tests of slow receivers use 16 MiB objects. |
| `startLongHandoff` breaks its stream 125 ms later | Accepted. Its tests pass with the former timing too. |
| `TestBrokenStreamCommitsTheDocumentsThatArrived` waits 12 s between attempts | As strict: the same assertion within the same timeout. |
| `TestRepeatedStreamDoesNotReplaceFinishedCopy` also restarts the receiver; scripts instead of seeds catch some mutations | Stricter, and as strict. No seed test was removed. |

# Fifth check: kept versions, confirmed leases and paced streams

A reader who wrote none of the product repeated the check. It has one new check, of kept versions, so 24 in all. No limit or exemption was changed.

| Promise | Coverage |
|---|---|
| P1 to P5, the meaning of answers, safe disks, orders, failing disks, rescue, recovery, salvage | As before |
| A recovery keeps only doubtful versions | Partly. `--discard-all` precedes the count of copies, and removed 532 to 1,818 in a complete run. The check rejects only the last version written, and one whose object was read and then overwritten. |
| A client with silent contacts beside revoked peers; stopped clocks; `--accept-stale`; `--save`; `alert --domain`; a damaged disk accepts nothing; roles; S3; two releases together | Only other tests |
| 12,000 peers, the epoch of 10 minutes, a mean of 200 KB, lasting churn | Not this checker |

## Runs

Each had 20 of the 32 cores of a shared machine, and up to four ran at once. With 100 peers the full disk was omitted, because the mount was denied in that namespace.
The schedule skips a fault that cannot start, so no single run has every kind; together they do.

| Seed | Product | Links, peers, clients | Load average | Operations | Faults | Result |
|---|---|---|---|---|---|---|
| 60266953 | d307c92 | loopback, 24, 24 | 45 to 107 | 193,752 | 48 | **2 gets refused as `corrupt`,** a fault of the checker |
| 793819128 | d307c92 | mixed, 24, 24 | 7 to 537 | 81,767 | 38 | **4 final reads refused after 3 s** |
| 830658913 | 1236323 | loopback, 24, 24 | 9 to 160 | 154,708 | 40 | pass |
| 747023247 | 1236323 | loopback, 100, 128 | 107 to 537 | 540,747 | 108 | pass |
| 596260646 | 1236323 | home, 70% outbound-only, 36, 24 | 9 to 537 | 100,284 | 63 | pass |
| 92427284 | 1236323 | mixed, 24, 24 | 9 to 537 | 35,685 | 39 | **1 evacuation over 64 s. Aborted in the recovery,** with `no_majority` |
| 62823085 | 1d99ad9 | loopback, 24, 24 | 8 to 48 | 214,136 | 42 | pass |
| 679606001 | 1d99ad9 | mixed, 24, 24 | 8 to 155 | 89,222 | 41 | pass |
| 489878529 | d40d352 | mixed, 24, 24 | 6 to 45 | 114,583 | 47 | **4 evacuations over 64 s** |
| 382307765 | d40d352 | home, 70% outbound-only, 36, 24 | 11 to 31 | 30,383 | 53 | Interrupted in the first final reading, for a newer commit |
| 910168858 | e7863fa | mixed, 24, 24 | 5 to 43 | 83,905 | 40 | **No listing confirmed the rotation within 64 s** of the mass loss |
| 357998012 | 3ba29ed | loopback, 100, 128 | 29 to 247 | 557,959 | 108 | pass |
| 313461622 | 3ba29ed | home, 70% outbound-only, 36, 24 | 11 to 252 | 87,177 | 56 | **1 final read refused after 3 s** |
| 703725470 | 8be610f | loopback, 24, 24 | 39 to 224 | 257,457 | 42 | pass |

Every history is linearizable, and no run shows a lost or duplicate copy. A comparison of 1236323 with 84893f1 on seed 92427284 was stopped after 12 s, for a newer commit.

## Findings of the runs

| Finding | Evidence | State |
|---|---|---|
| Witnesses in danger keep the log of the large group for over 64 s | They had no documents, and `danger` correctly exited with 4. With seed 489878529 the first successor had 5 Mbit/s, became the leader, and replaced nobody. Seed 92427284 missed the limit by 0.5 s. | **Open.** The third check found it too. |
| A rebuilt group of 8,000 objects answers too slowly | With seed 92427284 it reported no status for about 50 s. With 910168858 `ls --timeout 5s` failed, although every object had rotated by the final reading. Both bootstrap members had 5 Mbit/s. | **Open.** 59fbfd4 removes repeated `Adopt` entries, and preceded the second run. |
| `recover-group` called that closed group "not rebuilt", with exit code 1 | Seed 92427284 | Fixed in 4a73547 |
| Five reads from three running, outbound-only holders are refused after 3 s | Other reads from those holders took up to 3.6 s at that time, instead of 0.4 s. In four cases a ping took over 1.5 s. The fifth lacked the confirmation of its group, at a load average under 35. | **Open.** A large read may fill the path; that is unproven. |
| The checker cannot attribute an injected read error | Both errors name the file that had the fault. The copies arrived and left during it, so `isExplainedByDamage` has no sign of them. Both were read intact later. | Unchanged, so it can recur. |

The first two probably share a cause: a leader stays on a slow uplink, since 549ed84 removed its transfer to a better link. No experiment has tested that.

## Review of the last changes

| Change | Verdict |
|---|---|
| a326daf, the confirmation in a second call | **A stale read, fixed in 1d99ad9.** See below. |
| b12698d, 59a5c1b, a9a337a, 8ff1c23 | No fault found by reading. |
| 38449d7, the salvage check after seed 591 | Accepted. The trace shows revoked peers commit the store and only then learn of their revocation, so the old check demanded a version that they had replaced. At 25fc366 the seed fails with the old check and passes with the new one, which fails if kept copies do not evacuate. The promise is narrower: the document stays refused, and its successor is only kept. The branch for a delete has no script. |
| ea47f9f, kept versions and the survivor | Stricter: nothing had filled `origins`. Its one exemption is for the spare copies of a withheld version. |
| `TestPeerCostDoesNotGrowWithThePopulation` in 8f978d2 and 2c0bdad | **Weaker.** The limit of 1.3 is restored, but the workload has a third of the objects. Counting handshakes from no connections is sound. |

| Growth of a storm's messages and handshakes, for 4 times the peers | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| The former test | **1.45, 1.66** | 1.24, 1.27 | 1.00, 1.03 |
| The new one with the former 6 objects for each peer | **1.33, 1.36** | 1.16, 1.21 | 1.17, 1.14 |
| The new one | 1.27, 1.17 | 1.17, 1.08 | 1.15, 0.99 |

**The stale read.** Three pending confirmations stopped a poll from doubling the contacts that it asks. Resumed revoked witnesses delay theirs for longer than the grace period,
so a client whose next contacts were silent never asked an informed one that it could reach. With 24 contacts, of which 1, 2 or 4 informed ones answered,
25, 12 and 3 of 40 simulator seeds read the overwritten version. None did before a326daf, or with the fix.
An older limit of 32 concurrent calls had the same effect with 48 contacts, in 3 of 20 seeds. It is now 64.
A contact that is asked in the last doubling still has less than the 1.5 s that docs/promises.md states. `spec/standing.pml` assumes that every contact is asked, so it shows none of this.

# Sixth check: slow leaders, held requests and absent holders

A reader who wrote none of the product repeated the check with new random seeds. It changed no limit, timing, workload or check.

| Promise | Coverage |
|---|---|
| P1 to P5, the meaning of answers, safe disks and their addresses, SIGTERM, plaintext, orders, failing and full disks, rescue, old and empty disks, returning peers, recovery | The 24 checks. Each of the 23 random and 3 scripted kinds of fault occurred, also within the runs on mixed links alone. |
| The flight storm, churn and the split | Only in small: an alert of 17% of the peers, kills and `leave` for 60 or 90 s, and a 60/40 split of at most 12 s |
| Repairs that are spread over minutes after a mass failure; a request that is held throughout a long split | Not this checker: it has at most 25 groups, and its splits are too short. |
| What the fifth check left to other tests or to none, and the list in docs/testing.md | Unchanged |

## Runs

At most two of these ran at once on the 32 cores. Up to three other runs of the checker shared the machine with the first two.
The last four commits have the code of abff17f. With 100 peers the full disk was omitted, because the mount was denied.

| Seed | Commit | Links, peers, clients | Load average | Operations | Faults | Longest hold duration, of 64 s | Result |
|---|---|---|---|---|---|---|---|
| 923434064 | 5149dea | mixed, 24, 24 | 12 to 85 | 85,298 | 42 | 21.5 s | pass |
| 770369603 | 5149dea | mixed, 24, 24 | 11 to 85 | 99,267 | 44 | 21.5 s | pass |
| 795277992 | e1725bc | home, 70% outbound-only, 36, 24 | 2 to 27 | 98,003 | 58 | 18.4 s | pass |
| 341101781 | e1725bc | mixed, 24, 24 | 2 to 27 | 106,585 | 45 | 21.7 s | pass |
| 861548309 | 972128e | loopback, 24, 24 | 2 to 22 | 248,167 | 40 | 14.0 s | pass |
| 567708275 | 02a46ab | loopback, 100, 128 | 9 to 102 | 737,308 | 99 | 5.5 s | pass |
| 267592511 | 3f0fdaf | mixed, 24, 24 | 2 to 67 | 84,400 | 46 | 22.3 s | pass |
| 778974525 | 3f0fdaf | mixed, 24, 24 | 1 to 49 | 99,032 | 42 | 20.6 s | pass |

[slow-leaders.md](slow-leaders.md#promise-checks-afterwards) has the runs made with those changes. Two of its three on mixed links at 4c1fe3f failed, so six of eight have passed since that commit.

## Findings

| Finding | Evidence | State |
|---|---|---|
| `recover-group --all` called an open group closed | The record of seed 92882419 has that group's answers from about 642 s on, and the report at about 705 s. The run had read the progress before it restored the names of the large group. | Fixed in abff17f. By reading, its additional `RecordProgress` changes no progress in the ledger. |
| `ls --timeout 5s` of the large group fails | With seed 208294964 a page did not arrive in time. That record was not kept, so a slow leader is only the probable cause. | **Open.** It did not recur, but no later change addresses it. |
| `recover-group` is slow if the bootstrap member has a slow uplink | With seed 770369603 one run took over 200 s. No replica survived, so `planGenerations` drew a random peer, which measured 440 kB/s and stayed the leader. The phase took 270 s, against 86 to 160 s in the other runs with `-links`, and 9 s with 24 peers on loopback. | **Open,** and bounded by no promise. The draw could prefer peers without a known limit of their uplink. |

## Review of 2a5b2f1

The checker now attributes a refusal as `corrupt` or `missing` to an injected read fault if the error names that file and `EIO`. **Accepted, as strict for the product.**
It passes records that failed before, but only those in which the checker itself caused the error. The path identifies one file of one peer, and the call must overlap the fault.
Linearizability, the probes of the disks, the count of copies and the final reads are unchanged, so a copy that is really lost still fails. Its test rejects another file, time and error.
The clause also applies during a bad read, which injects no `EIO`; only a real I/O error of that file could match there.

## A later failure in CI

The small run of the test suite then failed once: a `get` through a named peer ended with `denied`, which is no refusal. That peer was revoked and did not know it yet, and passed its witnesses' denial on to the reader.
It now answers `unreachable`, as it does once it knows. A simulator test reproduces the case. The independent runs above predate this fix.
Three further ones at b5b92d4 passed all 24 checks: loopback (seed 343530803), 100 peers (852161088) and Mixed (686306819). The last was stopped after it had printed its results, before it exited.

# Seventh check: the checker's and the oracles' excuses

A reader who wrote none of the product removed what these tests excused, or tied it to one known issue. [changed-tests.md](changed-tests.md) has the review of the changed tests.

## The checker

| Excuse | Now |
|---|---|
| No delete or precondition in a lost group's last 2 s, and a refusal there counted as unknown | It sends both, and records each answer as given. A name that is not linearizable passes only as the known issue of `--accept-lost-writes`: its group was rebuilt, both halves of its history are linearizable, and the second starts from a put that failed in those 2 s or preceded a delete of that time. An undone overwrite or a lost document still fails. The report counts those names. |
| Kept copies were discarded before the count | It counts before and after. A spare copy must have a listed version, and a listed copy must be on its disk unless it is marked. That found [a bug](bugs/kept-listing-shows-absent-copies.md). |
| A damaged disk excused an object for the whole run | It excuses one copy, from the damage until any answer has shown a later copy. |
| `isEveryGroupOpen` accepted a put from before a rebuild | The put must have the newest generation that a run has reported. |
| No one-way cut | Each run cuts a leader in each direction for 6 s. Runs of a minute or more also draw such cuts at random. |
| No split above 12 s | Each run starts with one of 80 s, or 15 s in `go test`. Without `-links`, P5 applies during it to holders on their majority's side. |
| An old disk never rebooted | Half of them do, so that the restart check must find them. |

With a survivor, a lost delete also leaves a record without a copy. The checker counts those refusals, and stores the names again.

## The oracles

| Excuse | Now |
|---|---|
| Simulated rotation could fail 0.5% of its handoffs | **Removed.** None failed in 60 measurements. |
| Two failed reads at any time in a copy's life excused its damage | **Narrowed** to two in a row. 1,500 seeds passed. |
| `bench` disregarded each `no_majority` and `holder_unreachable` of its client in one figure | **The figure is deleted.** It called 99.99% of the reads answered in a split that answered 49%. No verdict or published number used it. |
| Any peer may hand off an adopted record | Kept. No copy of it is verified yet, so each may rescue it, and the oracle checks the version of the stream. |
| A peer that was given up and does not know it | Kept. It cannot know, and the clients' history still judges it. |
| Lost, kept and unlisted copies; a delete of unknown outcome; `--accept-stale` | Kept. Each needs an injected loss, an open call or that flag. docs/testing.md lists the conditions. |

## The five planted bugs that the checker missed

| Bug | Test that catches it |
|---|---|
| The sender wipes on the receiver's reply of success | `TestSeeds`, seed 1: a current copy is wiped. It is the mutation "sender wipes without a copy status". |
| A pending copy is judged obsolete | The mutation "wipe of a pending copy" |
| `isInDoubt` is always false | `TestStalledStoreIsResolvedWithinItsDeadline`, now as the mutation "write is never in doubt" |
| A record that changes during a snapshot is not preserved | `TestSnapshotInPartsIgnoresSeveralChangesToOneObject` |
| A returning peer answers before its check, and a client trusts the first view | The mutations "started peer answers before its check", "resumed peer answers before its check" and "client trusts the first view" |

## Runs

The load average of the 32 cores was between 30 and 250. The small runs have 14 peers and the periods of `go test`.
"Known" counts the names that were served against a last delete or refusal, and the deleted ones that were refused.

| Seed | Product | Links, peers | Operations | Faults | Known | Result |
|---|---|---|---|---|---|---|
| 708354123 | eb875c4, with its checker | mixed, 24 | 104,965 | 42 | | **The S3 calls lacked a copy and a replay;** the other 25 checks pass |
| 1 | eb875c4 | small | 164,994 | 26 | 13, 0 | pass |
| 1 | e37f839 | small | 178,219 | 25 | 45, 0 | pass |
| 2 | e37f839 | small | 181,789 | 29 | 48, 80 | **222 listed kept copies on no disk** |
| 2; 600885360 | c22b218 | small; home, 36 | | | | Stopped: a half-applied rebase had built the checker without the mark |
| 2 | c22b218, with the fix | small | 207,068 | 29 | 40, 75 | pass |
| 131408285 | the same | home, 70% outbound-only, 36 | 112,889 | 64 | 3, 12 | pass; longest hold 39.7 s of 64 |
| 45410059 | 190e145 | mixed, 24 | 114,551 | 43 | 6, 0 | pass; longest hold 32.7 s |
| 1 | 190e145 | small | 165,030 | 26 | 29, 0 | pass |

The first failure was the checker's. It killed the gateway after 1.5 s on average, and a new gateway's first write takes 2 to 4 s on those links, so only 99 calls ended.
With `-links` a gateway now lives three times as long. The check is unchanged. It has little margin: the two later runs had 2 and 4 replays.

## A pause counted as a hold

| Seed | Product | Links, peers | Operations | Faults | Known | Result |
|---|---|---|---|---|---|---|
| 628181935 | c07c8ed | mixed, 24 | 89,863 | 47 | 3, 0 | pass; longest hold 31.0 s |
| 855297248 | 289229f | home, 70% outbound-only, 36 | 99,543 | 60 | 1, 14 | **P5: two objects stayed for 71.3 s;** the other 25 checks pass |
| 115514331 | bd00e64, with the corrected check | the same | 92,915 | 53 | 5, 0 | pass; longest hold 36.7 s |

Those objects arrived at 224.6 s. The checker paused rotation at about 246 s, and they left at 295.9 s, as a witness's copies do after 50 s of a pause. P5 does not apply in a pause,
so a hold now ends where the checker begins that command. The 21 s before the pause are within the limit, and their cause was not looked for.

## With history IDs and the label checksum

| Seed | Product | Links, peers | Operations | Faults | Known | Result |
|---|---|---|---|---|---|---|
| 748186771 | 0967cd9 | home, 70% outbound-only, 36 | 97,469 | 64 | 2, 0 | pass; longest hold 31.3 s |
| 1 | 3f93a2c | small | 195,290 | 26 | 4, 0 | **[Two revoked peers did not become safe](bugs/revoked-peer-waits-for-a-recovery.md)** |
| 813679018 | 055d7aa | mixed, 24 | 94,402 | 43 | 5, 3 | pass; longest hold 44.9 s |

## Repeated runs of the small archive

After the check of an [unconfirmed setting](changed-tests.md#a-setting-beside-killed-witnesses-of-group-0) was changed, `TestSmallArchiveKeepsItsPromises` passed 17 of 17 runs, on builds from 96b3fbb5 to 4846a111, at load averages of 29 to 290.
At least one of them met that setting. In three separate trials, the checker accepted it beside three killed voters, and rejected it if one of those was only cut off.

## A group that had shrunk

| Seed | Product | Links, peers | Result |
|---|---|---|---|
| 9023518 | 1cdabb75 | home, 70% outbound-only, 36, with 12 clients | **The run timed out, so no check ran.** [A group released a witness between the losses of two logs](bugs/release-leaves-a-bare-majority.md), and had no majority. |

## A recovery that was late

| Seed | Product | Links, peers | Operations | Faults | Known | Result |
|---|---|---|---|---|---|---|
| 720969190 | 3a0cc49 | home, 70% outbound-only, 36 | 94,918 | 62 | 7, 5 | **The last `recover-group 6` exited with 4;** the other 25 checks pass |

Group 4 was destroyed on purpose, and `recover-group` then also rebuilt group 6. The checker allows 60 s for a final result of every group. Group 4's last runs took 67 and 8 s, and group 6 got one run, in which two peers counted as unreachable under `--reply-timeout 1s`.
The group opened without a further command: 49 s later every object had changed holder, and disks and records agreed afterwards. No answer was wrong beyond the known issue.
The full test suite shared the machine during this phase. Whether that load or the product made those peers late was not determined, and the run was not repeated.

## The summary that the manual had

These runs had no parity. All 26 checks passed at 055d7aa with `-links mixed` (94,402 operations, 43 faults), and at 0967cd9 with `-links home -outbound-only 0.7` (97,469 and 64).
**The two later runs on home links did not pass.** At 1cdabb7 one timed out, because a group that had shrunk to four voters [lost two witness logs](../docs/known-issues.md).
At 3a0cc49, 25 checks passed (94,918 operations, 62 faults), but the recovery of a second lost group was unfinished after the 60 s that the checker allows for all groups. That group opened later.
The run with 100 peers was last made at abff17f. On mixed links, `ls --timeout 5s` of the large group has timed out in an earlier run, which can recur.

## With parity

The checker now takes a holder away directly after confirmed writes and deletes, and reads those names without it. The holder's disk returns afterwards, because the later phases need its other documents.
At `821acfc9`, `-peers 100 -seed 7 -epoch 10s -clients 12` passed all 28 checks, with 245,296 operations and 77 faults, on a machine that also ran other tests. The full disk was omitted, because the mount was denied.
**At `124f12ff`, `-links home -outbound-only 0.7 -peers 36 -seed 11` did not pass:** 23 of 28 checks did, among them linearizability and the survival of confirmed writes. The test suite shared the machine.
As at 3a0cc49, the recovery of a second lost group got one late run, and stayed unfinished. Every later listing was therefore incomplete, and `ls --timeout 5s` of the large group also failed. The checks of the final states compare with that listing, so they show nothing either way.

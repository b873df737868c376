# Independent check of the promises

`test/promisecheck` was written from the requirements and the documents, as a black box. docs/promises.md lists what it checks.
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

## Finding: lost copies were not listed

A holder restarted on an old disk while two other peers were paused. A minute later `ls --stranded` still omitted 10 of its
lost objects. Reads of them were refused correctly.

A holder cannot know what it lost, so each leader lists its objects to it after a restart. That was one unacknowledged message,
from whoever led when the gossip arrived. The fallback was the scan for overdue objects, which takes an epoch and does not run
while rotation is paused. The record does not show whether the message or the leader was lost. The simulator reproduces both
(`TestLostCopyIsListedAlthoughItsReminderIsLost`, which fails without the fix).

| Option | Judgement, not measured |
|---|---|
| Every new leader reminds every holder | About 12,000 calls per election at full size. |
| The restarted holder asks every group | 1,024 calls and ledger scans per restart. |
| Scan during a pause too | Every object is soon overdue, so every group calls every holder every 15 s. |
| **Repeat until acknowledged; a new leader covers the restarts of the last 3 minutes** | Chosen. Without faults it adds one reply, and a repetition if the holder is receiving a transfer. |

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

Another reader listed the promises again, from the requirements and the documents, and compared them with the checker.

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

## Finding: `rm` of an absent name succeeded during a recovery

A rebuilt group opens once every peer was asked, and finishes after it has restored the names, here 4 s later. In between, a delete
of a name without a record succeeded. That is needed after `--accept-stale`, where the tombstone supersedes a copy on an absent peer,
but the ledger could not tell the two cases apart. No data was affected.

| Option | Judgement |
|---|---|
| Refuse such a delete in every recovering group | A user could not delete a document that is on an absent peer, and stored logs would replay differently. |
| Answer "not found" from the opening on | It also changes which copies are adopted and wiped, for 4 s of availability. |
| **`RecordProgress.IsComplete`; the delete is then refused, as a read of that name is** | Chosen. `TestDeleteWithoutRecordSucceedsOnlyWhileAPeerIsUnasked` fails without it. |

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

## Review of these changes

A model that wrote none of them read the following commits against the requirements and the release afdf094. It ran their ledger,
file and simulator regression tests, but no real peers and no mixed releases.

| Commit | Verdict |
|---|---|
| 7583007 | Accepted. It accepts one more answer, a marked row of a failed listing, which docs/promises.md now describes. A `get`, a `stat`, an unmarked row and a complete listing are judged as before. The table of `ls` still shows such a row without its mark. |
| 4ba8a3a, 3ef9a5d | As strict: they add load and a check. An event stream that ends early is still a violation. |
| f6eb1e8, 4eab655, 27533b0, cb6dcd6, ae6dc55 | No fault found. The earlier release only compares `SnapshotChunk.Index` for equality, and sends no offer of a store. |
| f025354 | At least as strict as the release. |
| 5e70776 | **One narrow loss.** A run adopts a copy with a read error as intact. If the error is permanent, and an absent peer has an intact copy of that version, the ledger judges that copy obsolete, and a later run cannot adopt it. With `LacksBytes`, as before, it could. Reproduced on the ledger. It falls under the documented limit that of two copies the corrupt one can be kept. |
| 56066e6 | No loss found. By reading only: `CreateDirectory` fails after it has created the directory if the parent cannot be opened, which Windows does for writing. A repetition succeeds. |

Both were fixed in 55765f9: a run postpones a copy with a read error while a peer is silent (`TestRecoverGroupPostponesCopyWithReadErrorWhileAPeerIsSilent`), and an unreadable parent is skipped.

## After the last fix

At 55765f9, `-peers 100 -clients 128 -duration 90s` with seed 160722175 passed all 17 checks: 278,961 operations, 73 faults, and one rebuilt group.
So did 50,000 simulator seeds from 2000001 and 6,000 recovery seeds from 2100001.

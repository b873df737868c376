# A write waits for its parity

A store was acknowledged with one copy, and lost with its holder. Now every write of package `client` passes through `protectVersions` before it reports success.
This is the first of two steps. The version is still committed first, so an overwrite ends the previous version before its own parity exists. [The staged commit](staged-commit.md) has closed that, and this wait remains for a bulk writer's new names and for archives that are not finalized.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What waives the wait | Parity off, no parity format, too few enrolled peers | Absent peers, a full archive, a group that has yet to raise its format |
| The outcome of a failed wait | `ErrUnconfirmed`, a case of `ErrOutcomeUnknown`; exit code 5; 503 `OutcomeUnknown` | A refusal, which claims that nothing has changed |
| A holder that dies | After 1 s without progress the client asks the holder, and stores again under the precondition of its own version | Waiting for the leader's mark, which can take longer than the write's timeout |
| A retry | It waits for the name's current version | Taking "replaced" for success: the first call may have replaced the version itself |
| Chunks | One wait after the last chunk, and before the manifest | A wait for each chunk, whose stripe would have one member and cost 11 times its bytes |
| A manifest that is lost | The whole document again, if the body can seek | The manifest alone: its commit has ended the upload |
| The bulk writer | It sends a group's classes together, and waits once that group has no transfer. 6,000 small documents got 755 stripes. | A wait after each batch, which has one class |
| `import` | It commits every file, and then waits once, since it can read its files again | |
| `rclone move` to an equal, unprotected document | rclone's lookup waits up to 10 s, and then gets a placeholder | Refusing the lookup, which would stop every download from a full archive |

One put can therefore create two versions with equal contents. The client announces that in a warning, and the promise checker admits only announced ones.
A depositor, and anyone under a hold, cannot store again. Their write waits for the holder's return for one timeout, and then fails.

## Cost

24 peers and 64 groups on one machine of 32 cores, with a load average of 80 to 125 from other work, and `GOMAXPROCS=4`. `Put` of new names for 4 s, three alternating runs against `ba9d0474`.

| Writers, size | Before: median, writes a second | After |
|---|---|---|
| 1, 4 KiB | 13 to 17 ms | 79 to 108 ms |
| 1, 200 KB | 18 to 28 ms | 105 to 133 ms |
| 64, 4 KiB | 77 to 111 ms, 521 to 763 | 0.65 to 1.06 s, 57 to 93 |
| 64, 200 KB | 88 to 163 ms, 342 to 658 | 0.84 to 0.94 s, 63 to 69 |

No write failed. Home links were not measured.

`custody bench --objects 5000 --groups 16 --reads 300 --writes 5 --duration 60s`, one run each on a loaded machine, with no violation. A write has 6 s.

| Scenario | Writes answered before | After |
|---|---|---|
| `night` | 92% | 89% |
| `split`, the whole run | 96% | 65% |
| `split`, the 10 s after the heal | 96% | 25% |

[Writes beside absent holders](writes-beside-absent-holders.md) has the causes.

The client asks again after a tenth of the wait so far, and at least 10 ms. The waits of one group share a request every 5 ms.
Polling is not the cost: with a floor of 150 ms, the peers spent 72 to 77 ms of processor time on each of 64 concurrent writes, against 69 to 94 ms, in four alternating runs.
With so few writers for each group, a stripe has about one member, and each of its 11 rows has its own transfer.

# Working while a tenth of the peers are away

## Problem

A read of a frozen holder's document took 5.5 s and occupied one of 64 workers, and the next read of that holder learned nothing from it.
`ls` waited 5 s, `status` 6 s and `audit` 36 s for peers that the directory already listed as absent.
The directory alone is no cure: it learns absences slowly, not at all in a mass failure, and lists a peer for some seconds after its return.

## Decision

`core/operation/absence.go` has one mechanism for reads, bulk reads and copy checks. A witness's hint or the client's own failure marks a peer as absent.
The mark refuses nothing by itself. It only shortens the wait for a ping that all callers share, and that stays open afterwards. A refusal still needs the
majority's confirmation of the holder, so exit codes are unchanged. A bulk read waits for its holder's first ping without a worker, so the timeouts of unlisted peers overlap.
That costs a control connection and a `Locate` for each holder, which was not measured at full scale.

| Wait for an absent peer | Result |
|---|---|
| None, with a periodic retry | Not built: it refuses a peer that has returned until the next retry. |
| 900 ms, as `--no-wait` has | With the group's confirmation, a refusal took over a second. |
| 4 times the slowest recent answer, starting from none | `TestHandoffInterruptedAtEachStepEndsWithOneHolder` failed: a read was refused after every fault had ended. The likely cause is that one near witness set the scale for a distant holder. |
| The same, starting at 900 ms and decaying with each answer (524159b) | Deleted. Near witnesses lowered a gateway's wait to 30 ms. It refused a distant holder after 36 to 76 ms, five minutes after its return (`TestReadReachesADistantHolderAfterItsReturn`). |
| 750 ms if the evidence is under 3 s old, otherwise the ping's 5 s (bbbc6f2) | 16 of the 22 cases below missed the factor of two, `ls` by a factor of 22. It remains the rule for the client's own failures. |
| 4 typical latencies, from 20 to 750 ms, if a witness listed the peer in the last 3 s and no connection is open | The commands met the factor. A gateway keeps its connection to a frozen peer, so rclone still took 2.8 times as long. |
| **The same, unless the peer has answered in the last minute** | Chosen. The deleted estimate failed by trusting old evidence, whereas a listing ends within seconds of a return. In that time a holder that is much more distant than the witnesses can be refused once. A `verify` directly after SIGCONT read everything in 4 of 4 trials on loopback. |

The `Locate` beside a silent cached holder followed the deleted estimate too. With its fixed 400 ms, which is back, the Go package took 0.97 s for the small input instead of 0.27 s, in single runs.

**After a heal**, holders that were up but slow were refused on evidence from the split. The return of a peer that no witness had listed now suspends every short wait for 15 s.
Counting listed peers too was rejected: among 12,000 one returns every 6 s, so the waits would never be short. Only a simulator test has checked this rule so far.

**Batched refusals.** Each stranded document cost a bulk read three or four calls in series, so `verify` of many documents still took 2.0 times as long.
A batch now shares one quorum read, and the ratio is 0.9. That comparison also changed from an administrator's profile to a writer's, which saves one of the four calls.

**One record.** The list of suspects is now a field of the absence record. The reactor's suspicion cannot replace it, because any message ends that, and a receiver with a hung disk answers pings.

## Figures

`benchmarks/absence/compare.sh` ran two equal archives of 20 peers and 16 groups on loopback, on 20 shared cores at a load average of about 40. One archive could not have alternated quickly enough for that noise.
In the second, a frozen and a killed peer were listed as absent. They held 76 of 200 documents of 4 KiB (small), 1,035 of 12,000 (many), and 10 of 100 documents of 2 MB (large).
Times are in seconds, as the median (worst) of three alternating runs at fb6faf7. "Before" is one run of bbbc6f2. Its export of many documents was also slowed by the script's deletion of the previous output.
At 2f33d49, without any of this, `export` took 6 to 27 s, `ls` 5 s and `audit` 36 s.

| Command | Input | Away, before | All up | Away |
|---|---|---|---|---|
| `export` | small | 0.81 | 0.11 (0.12) | 0.09 (0.10) |
|  | many | 12.18 | 3.65 (4.76) | 4.12 (5.17) |
|  | large | 0.81 | 0.21 (0.23) | 0.20 (0.21) |
| `verify` | small | 0.81 | 0.06 (0.07) | 0.06 (0.07) |
|  | many | 0.94 | 0.24 (0.26) | 0.22 (0.30) |
|  | large | 0.79 | 0.13 (0.19) | 0.13 (0.15) |
| `import` of new names | small | 0.10 | 0.07 (0.09) | 0.07 (0.08) |
|  | many | 0.28 | 0.31 (0.35) | 0.32 (0.38) |
|  | large | 0.45 | 0.48 (0.53) | 0.49 (0.53) |
| `import`, repeated | small | 0.81 | 0.04 (0.05) | 0.06 (0.07) |
|  | many | 0.87 | 0.15 (0.17) | 0.15 (0.20) |
|  | large | 0.81 | 0.08 (0.09) | 0.09 (0.09) |
| `ls` | small | 0.80 | 0.05 (0.05) | 0.07 (0.07) |
|  | many | 0.85 | 0.15 (0.15) | 0.14 (0.17) |
|  | large | 0.80 | 0.04 (0.04) | 0.07 (0.07) |
| Go's `Get`, 8 at a time | small | 0.83 | 0.08 (0.09) | 0.10 (0.11) |
|  | many | 2.78 | 2.12 (2.38) | 2.09 (2.43) |
|  | large | 0.78 | 0.11 (0.15) | 0.11 (0.14) |
| rclone with [a list of names](../docs/s3.md#unreadable-documents) | small | 1.78 | 0.28 (0.32) | 0.27 (0.31) |
|  | many | 10.50 | 7.83 (8.68) | 7.12 (7.46) |
|  | large | 1.95 | 0.41 (0.43) | 0.43 (0.47) |
| `audit` | all | 0.18 | 0.13 (0.16) | 0.21 (0.24) |

With `PEER_COUNT=100` the largest ratio was 1.7. The ten absent peers then held 174 of the small documents, 19 of the large and none of the many.

Two cases miss the factor of two:

- **A frozen peer that is not listed yet** costs each process one wait. Directly after the fault, `verify` of the many documents took 6.9 s, and `import` 1.7 s.
  A shorter timeout would risk taking a slow link for an absence.
- **Plain `rclone copy`** gained nothing: 1,859 files in 40 s. It slows all transfers after each 503, also with `--low-level-retries 1 --retries 1`.
  Another status would break scripts. A filter on the placeholder's date was rejected, because `rclone sync` could then delete the local file, which may be the last copy.
  s3.md therefore passes a list of names, which applies to both sides.

## Verdict and alerts

Under churn some peer is always unreachable, some group lacks a witness, and some returned holder is overdue. So the verdict ignores unreachable peers without documents,
groups that can lose another witness, and holders in their first epoch that have handed off since their start. Without that last condition, a crash loop was never reported. The overdue alert has a series for each holder, because the archive's sum would never reach zero.

The time of a danger report is in the peer's status, so it is unknown while the peer is off. For a peer that emptied unobserved, the page says "nothing recorded", not "empty": only the disk can show that.
Tabs share the token over a `BroadcastChannel`, because local storage would keep it after the browser closes.

`doctor` counted overdue time from the peer's start, so a crash loop never failed it. It now counts from the copy's arrival, and a peer that is catching up gets that as its next step.

A mass failure stays out of the directory for two days. `status`, `peers` and the metrics ask each peer, and do not depend on it. `revoke --absent-for` does, and now says so.

Prometheus from conda-forge scraped three dashboards for 33 minutes with the unchanged `docs/alerts.yml`. The alerts for danger, lost documents, a lost majority, many stranded documents
and a holder limited to 64 kbit/s fired. In an archive of 20 peers with a 60 s epoch, two at a time were away for 140 s: one frozen, and one killed or stopped.
No alert was even pending there in 132 scrapes, with up to 224 documents overdue.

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
| **750 ms if the evidence is under 3 s old, otherwise the ping's 5 s** | Chosen: a wrong refusal is worse than a slow one. Older evidence is renewed by a `Locate` beside the ping, so a listed holder still costs 750 ms. |

The `Locate` beside a silent cached holder followed the deleted estimate too. With its fixed 400 ms, which is back, the Go package took 0.97 s for the small input instead of 0.27 s, in single runs.

## Figures

These figures were measured with the deleted estimate, and not again. A command that pings a frozen holder now waits 750 ms for it,
so the "Away" figures below that no longer hold, and small inputs miss the factor of two.

Two archives of 20 peers and 16 groups ran on loopback, on 20 busy shared cores. In one, a frozen and a killed peer were listed as absent. They held 38 of 200 documents of 4 kB
(small), 532 of 12,000 (many), and 7 of 100 documents of 2 MB (large). Times are in seconds, as the median (worst) of three alternating runs. "Before" is one run of 2f33d49, stopped at 40 s.

| Command | Input | Away, before | All up | Away |
|---|---|---|---|---|
| `export` | small | 7.7 | 0.19 (0.63) | 0.20 (0.21) |
| | many | 27 | 2.2 (2.2) | 2.6 (3.1) |
| | large | 5.6 | 0.31 (0.32) | 0.26 (0.37) |
| `verify` | small | 7.7 | 0.10 (0.19) | 0.11 (0.13) |
| | many | 29 | 0.37 (0.71) | 0.45 (0.52) |
| | large | 5.7 | 0.25 (0.30) | 0.34 (0.38) |
| `import`, new names | small | | 0.11 (0.19) | 0.12 (0.13) |
| | many | | 0.46 (0.54) | 0.40 (0.45) |
| | large | | 0.69 (0.84) | 0.56 (0.73) |
| `import`, repeated | small | 5.1 | 0.06 (0.14) | 0.09 (0.11) |
| | many | 5.2 | 0.24 (0.43) | 0.20 (0.26) |
| | large | 5.1 | 0.10 (0.12) | 0.11 (0.12) |
| `ls` | small | 5.1 | 0.07 (0.11) | 0.12 (0.14) |
| | many | 5.2 | 0.21 (0.35) | 0.21 (0.26) |
| | large | 5.1 | 0.06 (0.08) | 0.09 (0.10) |
| Go `Get`, 8 at a time | small | 17 | 0.19 (0.37) | 0.25 (0.31) |
| | many | over 40 | 2.5 (5.1) | 1.9 (3.1) |
| | large | 5.6 | 0.22 (0.27) | 0.15 (0.24) |
| rclone with a list of names; before, without | small | over 40 | 0.61 (0.91) | 0.83 (0.95) |
| | many | over 40 | 15 (18) | 16 (18) |
| | large | over 40 | 0.70 (0.71) | 0.51 (0.58) |
| `audit` | all | 36 | 0.27 (0.38) | 0.27 (0.32) |
| `status` | | 6.1 | 0.08 (0.09) | 0.11 (0.11) |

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

Prometheus from conda-forge scraped three dashboards with `docs/alerts.yml`. The alerts for danger, lost documents and a lost majority fired. So did that for a holder limited to 64 kbit/s,
with its duration lowered from 20 to 7 minutes. In an archive of 12 peers, of which one was frozen, killed or stopped in turn, no alert was even pending in 15 scrapes, with up to 2,030 documents overdue.

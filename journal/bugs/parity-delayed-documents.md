# Parity delayed documents in two places

The scripted tests of danger and placement run without parity. With it forced on, 20 of 106 failed. Those about time were traced, and run again with conditions that count only documents. The others were judged by their assertions.

| Tests | Cause | Verdict |
|---|---|---|
| 15 | They count a disk's copies, streams or offers, or expect a read of a damaged copy to be refused or its bytes to stay. | Their premise is an archive without parity. |
| `TestSlowRepliesSpreadAnEvacuationWithinItsLimit`, `TestSlowPathDelaysNeitherABacklogNorAnEvacuation` | A handoff has one class, so 3 batches become 43 transfers. The first ends 2% too early, and the second needs 12 s instead of 11. | A known cost. |
| `TestSlowReceiverDoesNotDelayRotationPastGracePeriod` | The only fast receiver had just encoded 176 MB of parity, so it seemed unable to send the document on in time. The sender alternated between two receivers that had failed, past P5's limit. | A fault. That estimate now omits parity, which leaves after documents. |
| `TestDangerLeavesASlowReceiverOfAPacedHandoff`, `TestDangerKeepsAFastReceiverOfAPacedHandoff` | They wait for an empty disk. The first also hid a fault: a parity object of 128 MB started in the 0.1 s in which the document's stream had failed, and then took half the uplink. | Large parity streams now get only what documents leave. That also covers one that was running when the danger began. |

"Documents go first" had been enforced only where a handoff starts. A priority has to hold in each place that shares the resource, and in each estimate of it.

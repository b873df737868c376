# `salvage` succeeded while records named the peer

**Found by** an independent tester of the operator's commands, on real processes.

**How it showed.** With one damaged page of labels, `salvage` handed off 68 of 100 documents and exited with 0. With labels that read as zeros it reported 0 documents and exited with 0.

**Cause.** The command believed the peer's report, which counted only the copies whose labels it could read.

**Fix.** The report counts damaged labels. The command then asks every group, and exits with 1 if a record or a kept version still names the peer, and with 4 if a group has no majority.

**Cost.** One status request for each group.

**Test.** `TestSalvageFailsWhileRecordsNameThePeer`.

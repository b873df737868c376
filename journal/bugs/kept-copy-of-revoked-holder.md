# The last reachable copy of a kept version was wiped

- **Found by:** A lead of an independent tester of the recovery, reproduced in the simulator.
- **Symptom:** A kept copy was handed off, and its receiver was revoked before the sender had learnt the outcome. The sender then wiped its copy.
- **Cause:** The rule that keeps a spare beside a revoked holder looked only at the recorded version.
- **Fix:** It also covers kept versions, so the sender rescues its copy.
- **Cost:** None.
- **Test:** `TestKeptCopyOfARevokedHolderIsReplacedByItsPredecessor`.

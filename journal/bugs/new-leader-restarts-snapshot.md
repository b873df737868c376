# Open: a snapshot restarts under each new leader

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** A learner that had received 213 kB started again at offset 0.
- **Cause:** Each leader encodes its own snapshot, and two of one position can differ in their bytes.
- **Why an offset cannot be resumed:** The learner has the first records of the ledger at position i. The new leader has only its state at a later position j, since its election appends an entry, and handoffs change records all the time.
  Its remaining records after the learner's would give a ledger of neither position, in which a handoff between i and j has moved only some of its objects. Raft would install that as position j, and never apply those entries.
  A digest of the received part would make resuming safe, but differs after any handoff in it. Even two snapshots of one position differ (`TestDelayedChunkDoesNotCompleteAnotherSnapshotOfItsIndex`).
- **Not built:** A transfer of only the records that changed, or a frozen ledger on every voter for each learner. Either is a new protocol, in the code on which every answer depends. The group keeps serving and rotating meanwhile,
  and a witness in danger does not wait for the snapshot if the group can spare it.
- **Cost:** None.
- **Test:** `TestKnownIssueNewLeaderRestartsASnapshot`.

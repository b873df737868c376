# A handoff could reach a fatal receiver unchecked

- **Found by:** A review of the leader's checks, confirmed in the simulator.
- **Symptom:** The group prepared a handoff after which the loss of its receiver would destroy the document. That happened in two cases:
  - A new leader logged the request before it had applied the entries of earlier terms, and was deposed. Its successor took the sender's retry for a checked repetition.
  - A rebuilt group checked no handoff while it was closed, which lasts as long as any peer is away. Rotation continues meanwhile.
- **Cause:** The check after the prepare ran only at the lowest spread level and on a new leader, so it also missed a delete or release between the first check and the prepare. Both checks were tied to the condition for creating stripes.
- **Fix:** Every checked handoff is checked again once its prepare is applied, also in a closed group. Deletes, overwrites, releases and staged commits need no such rule, because `Apply` checks them in the order of the log.
- **Cost:** The leader measures the stripes of each copy twice.
- **Limit:** The second check keeps a remaining tolerance of 1. If a new leader's first check has missed the target, T3 restores it.
- **Test:** `TestHandoffIsAbortedIfUnappliedEntriesMakeItsReceiverFatal`, `TestClosedGroupRefusesAFatalReceiver`.

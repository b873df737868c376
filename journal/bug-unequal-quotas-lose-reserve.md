# Partly open: with unequal quotas, stores used the room that an evacuation needs

- **Found by:** An independent tester of the promises, on real processes.
- **Symptom:** With two quotas of 12 MB and ten of 5 MB, stores filled 88% of the storage. A large peer in danger then kept 26 documents.
- **Cause:** Each receiver applied the limit of two thirds to its own quota. Rotation levels bytes, so it filled the small peers and kept making room on the large ones.
- **Tried:** An estimate from the last 16 answers to a peer's offers. Stores still filled 86 and 88%, because only the peers with room answer with their load.
- **Fix:** A peer keeps the latest load and storage of 16 different peers. It refuses a store if they and it together use over two thirds.
  The mean load by the leader's ledger must agree, so a delete or a join ends the refusal without a new sample. Stores then filled 74 to 76% in 3 runs, and the evacuation took under 2 s.
- **Open:** 60 simulated peers with quotas of 2 and 8 MB still filled 90%, and an evacuation of a sixth of them stalled. A further attempt made full peers answer with their load too: 88%, so it was dropped.
  We infer that a store is offered until some peer's sample admits it, so the lowest estimate decides. An exact limit needs each peer's quota and each group's size in the directory, which is a new feature.
- **Cost:** Two appended fields. It remains an estimate that lags an import, as it does with equal quotas (71%). Peers and leaders of an earlier release do not contribute to it.
- **Test:** `TestStoresLeaveRoomForAnEvacuationWithUnequalQuotas`, `TestKnownIssueStoresOverfillManyUnequalQuotas`.

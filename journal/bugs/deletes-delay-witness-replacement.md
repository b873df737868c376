# Bulk deletes kept a distant learner from becoming a voter

- **Found by:** An independent tester of the core, with 1,000 deletes a second and a delay of 150 ms.
- **Symptom:** Replacing a witness in danger took 14 to 18 s.
- **Cause:** A learner had to be within 32 entries of the commit index. The group commits more than that during one round trip, and only new transfers yield to a slow learner.
- **Fix:** A learner also counts as caught up if it reaches the commit index of a tick within 1.25 s.
- **Cost:** A new voter can be that far behind, which delays a commit that needs it by as much.
- **Test:** `TestDistantLearnerIsPromotedBesideManyDeletes`.

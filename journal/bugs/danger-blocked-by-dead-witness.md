# A witness in danger was never released while another was down

- **Found by:** An independent tester of progress, with 7 peers and one killed witness.
- **Symptom:** `danger --wait` ended with `stalled` after 180 s, although the group had a majority and could have shrunk.
- **Cause:** Repair handled only the worst voter. That was the dead one, whose replacement needs three answering non-witnesses. The rule that shrinks a group applied only if the worst voter was evacuating.
- **Fix:** After three failed recruitments a group shrinks if *any* voter evacuates. Unreachable voters go first, except that the last removal before three voters goes to the evacuating one.
  A group of three recruits with two answering non-witnesses if any voter evacuates.
- **Rejected by reasoning:** Always removing the dead voter first. A group of three then ends with the endangered voter and one non-witness, which it may not recruit.
- **Cost:** A group of three with a dead and an evacuating voter survives no further failure for the time of two snapshots, instead of one.
- **Test:** `TestEvacuatingWitnessIsReleasedBesideOneThatCannotBeReplaced`. Five of its eight cases failed before.

# A peer that returned with its clock behind was not told of its lost copies

- **Found by:** A reading of the code, and then the simulator.
- **Symptom:** A holder that was listed as absent returned on an empty disk. While rotation was paused, its records stayed without a mark of damage.
- **Cause:** Leaders list a holder's copies after a restart, and took a step of 1 in the revision of an absent peer for a mere refutation.
  A start with a clock behind made the same step, either from the `revision` file or when it met the record of its former process.
- **Fix:** Only the refutation of a report about the process's own record adds 1. A start, and a record of an earlier process, add at least 2.
  A start also adds a random number, so that two starts from one backup differ.
- **Cost:** None. Older leaders read the revisions alike.
- **Test:** `TestAbsentPeerThatRestartsWithALowerRevisionLearnsOfItsLostCopies`, `TestRevisionRisesDespiteClockStepAndLostFile`.

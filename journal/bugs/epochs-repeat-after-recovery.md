# Epoch numbers repeated after a recovery

**Found by** an independent tester of the core, on real processes.

**How it showed.** After a recovery without a survivor, `history` began again at epoch 1, and named other holders for epochs that it had already reported.

**Cause.** An adopted record continued from the survivor's epoch, or from zero.

**Fix.** No disk may know the last epoch, so an inherited object continues at 1,000,000,000 times the generation, plus one.

**Cost.** The numbers jump. `history` numbers the holders from before the recovery backwards from there.

**Test.** `TestEpochsOfARebuiltGroupExceedThoseOfTheLostOne`.

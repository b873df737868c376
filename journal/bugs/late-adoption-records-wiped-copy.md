# A late Adopt recorded a copy that had been wiped

**Found by** the simulator, in one seed of `TestSleepingWitnessSeeds` on a schedule that was not kept. A random test of the ledger alone then found a case in its 63rd seed.

**How it showed.** A closed group recorded a copy that its holder had wiped after a handoff, against invariant I1.

**Cause.** A page of a merge removes the versions whose end the survivor knows, but the evidence for that arrives only with the last page. In between the ledger knew nothing of such a version,
and adopted any copy that a run had listed earlier. The merge then started again and removed it, so this case gave no client a wrong answer.

**Fix.** A page that is not the last lists each version that it removes as obsolete. 60,000 seeds of the random test then pass. Whether the simulator's seed had this cause is not known.

**Cost.** The rebuilt group keeps one entry for each such version until its object is next written.

**Test.** `TestLateAdoptionRecordsNoWipedCopy`.

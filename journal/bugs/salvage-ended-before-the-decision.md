# `salvage` failed while a group was still deciding about a copy

- **Found by:** The promise checker, in one of two runs.
- **Symptom:** `salvage` exited with 1 and `copies_kept`. The peer's disk was empty 10 s later.
- **Cause:** The peer reports an undecided copy as kept, and the command took that as final. A former copy is undecided until the recorded one is verified, which takes 10 s if its holder is away.
- **Fix:** The command waits until the number of undecided copies has been constant for 30 s.
- **Cost:** A salvage that must keep such a copy fails 30 s later.
- **Test:** `TestSalvageWaitsForTheDecisionAboutAFormerCopy`.

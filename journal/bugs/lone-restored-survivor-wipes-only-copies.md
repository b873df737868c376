# A recovery from one restored witness still wiped only copies

- **Found by:** Two independent testers of [the earlier fix](forked-survivor-wipes-only-copies.md), on real processes.
- **Symptom:** The same loss, if two witnesses had been replaced since the backup, or only one restored voter answered.
- **Cause:** The run assumed a fork only if most voters of the newest route answered with a short log.
- **Fix:** The first rule needs no detection: no ledger judges a version beyond the last store that it has prepared, so elections decide nothing. Without a fork, no such version has ended. Second, silence only withholds whenever no survivor reaches the route, which covers restored witnesses that have prepared stores or loaded a later snapshot.
- **Cost:** A survivor that has merely missed a replacement looks the same. The remaining copies of deleted versions are then kept until the administrator discards them.
- **Rejected:** Never wiping on silence. A ledger has no tombstones, so every recovery would keep those copies.
- **Fixed later:** A holder that had not saved the newer route [obeyed a restored leader](restored-leader-wipes-foreign-copy.md) before gossip reached either.
- **Test:** `TestRecoveryFromOneRestoredWitnessAdoptsTheStoresThatItLacks`, `TestRecoveryFromASurvivorBehindTheRouteWipesNothingOnSilence`.

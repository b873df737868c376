# The command of an earlier release recovered a group on upgraded peers

- **Found by:** A reading of the code, after the suspicion that a bootstrap peer of `71a83a0` ignores `MayBeForked`. That cannot happen: the run refuses such a peer (`TestRebuiltGroupHasOnlyUpgradedWitnesses`).
- **Symptom:** In the opposite case, an upgraded peer started a generation without `--accept-lost-writes`, and believed the silence of a restored log.
- **Cause:** Both checks are in the command.
- **Fix:** The request carries the consent, and a peer refuses one without it.
- **Cost:** The administrator must upgrade the command before a recovery. An earlier command with an earlier bootstrap peer keeps its former rules.
- **Test:** `TestCommandOfAnEarlierReleaseStartsNoGeneration`.

# A test of settings failed on a loaded machine

- **Found by:** A full CI run.
- **Symptom:** `TestJoinersLetOnlyOneSideOfASplitConfirmASetting` reported "the epoch is 3h0m0s, expected the confirmed 2h".
- **Cause:** The test makes its split by killing each side in turn, but its own `Admin` stayed open, and exchanges orders with a running peer every 10 s.
  In a slow run it pulled the confirmed order from the majority and pushed it to the minority. The later command had then seen that order, and rightly replaced it. A pause of 12 s on each side reproduced the failure at the first attempt.
- **Fix:** `Cluster.DisconnectAdmin` closes that `Admin` during the split. Three other tests had the same bridge. No assertion changed.
- **Cost:** None. The product is unchanged.
- **Test:** The same test, which passes with both pauses too.

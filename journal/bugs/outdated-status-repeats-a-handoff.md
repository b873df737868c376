# An outdated copy status started a second handoff

- **Found by:** Further seeds of `TestRotationIsTimelyBesideHouseholdTraffic`, in the simulator.
- **Symptom:** Without a fault, 1 of 1,537 handoffs failed at its `PrepareHandoff`. The group refused it, so nothing was lost or sent twice.
- **Cause:** The leader answered *leaving* just before the Commit. On a congested link that answer arrived after the receiver's reply, and made the copies current again.
- **Fix:** The sender ignores that answer once the handoff has succeeded. Its next check decides.
- **Cost:** None.
- **Test:** `TestOutdatedCopyStatusStartsNoSecondHandoff`.

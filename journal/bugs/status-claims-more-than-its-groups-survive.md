# `status` claimed three losses while three would stop a group

- **Found by:** A review of the dashboard and `status`.
- **Symptom:** The headline was the tolerance of the stripes alone.
- **Cause:** Nothing combined it with that of the witness groups.
- **Fix:** Both state the lower of the two, and then each. `status` has `tolerated_failure_count`.
- **Test:** `TestStatusClaimsNoMoreLossesThanItsGroupsSurvive`.

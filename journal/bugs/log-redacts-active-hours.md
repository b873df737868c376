# The log showed active hours as `[address]-[address]`

- **Found by:** Independent testing as a volunteer.
- **Symptom:** The reason for a pause did not name the hours.
- **Cause:** `22:00` has the form of a name with a port.
- **Fix:** The redaction keeps the value of `active_hours`, which is validated and so has no address.
- **Cost:** None.
- **Test:** `TestLogKeepsTheActiveHours`.

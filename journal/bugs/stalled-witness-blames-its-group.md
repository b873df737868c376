# `danger --wait` blamed a healthy group for a witness log that stayed

- **Found by:** An independent tester of the latest fixes.
- **Symptom:** A removed witness reached only two of the four others, and so kept its log. The message said that its group lacked a majority or another peer.
- **Cause:** The message omitted that third cause.
- **Fix:** It names it, and advises checking the connection. The wait is unchanged.
- **Cost:** None.
- **Test:** `TestOutlookOfAStalledWitnessNamesItsOwnConnection`.

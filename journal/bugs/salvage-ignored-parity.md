# `salvage` chose a receiver without space for parity, and kept it

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** It filled a small volunteer, timed out, and blamed the revoked peer, whose parity lost documents needed.
- **Cause:** The choice and the check of the receiver counted only the revoked peer's documents.
- **Fix:** Both also count its parity, against the 85% of the receiver's storage that parity may use.
- **Cost:** None.
- **Test:** `TestSalvageRefusesAReceiverWithoutSpaceForParity`.

# Open: an uplink that slows down makes its copies late

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** 32 MiB need 270 s once a link has fallen from 20 to 1 Mbit/s.
- **Cause:** The only copy must cross that link.
- **Tried:** The peer measures again, declines further load, and drops its pace. No rule can send what it already holds any sooner.
- **Cost:** None.
- **Test:** `TestKnownIssueUplinkThatSlowsDownMakesItsCopiesLate`.

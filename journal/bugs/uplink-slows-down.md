# Open: an uplink that slows down makes its copies late

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** 32 MiB need 270 s once a link has fallen from 20 to 1 Mbit/s.
- **Cause:** The only copy must cross that link.
- **Tried:** The peer measures again, declines further load, and drops its pace. `TestEvacuationAfterAnUplinkHasSlowedDownKeepsItsStreams` shows that it then evacuates at the rate of the link.
- **Proof that no fix exists:** A handoff ends only when the receiver has every byte. No other peer has them, and sealed bytes do not compress. 32 MiB at 1 Mbit/s take 268 s, whereas P5 allows 120 s with an epoch of a minute.
  Holding less only moves the limit: for any size there is a rate at which it is late. Sending earlier passes the document to a peer whose link can slow down too.
- **Cost:** None.
- **Test:** `TestKnownIssueUplinkThatSlowsDownMakesItsCopiesLate`.

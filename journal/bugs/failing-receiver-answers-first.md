# A failing receiver won each search, and unused reservations filled the good one

- **Found by:** The simulator's seeds with lasting faults.
- **Symptom:** Of 24 small documents, one stayed for over 70 s, after 295 streams to one failing peer. The only good receiver answered that it was receiving 24 transfers.
- **Cause:** Slow answers made the sender ask two peers at once, and the failing one answered first. Each later acceptance kept a slot for 10 s.
- **Fix:** A receiver that has failed is asked only when no offer to an unsuspected peer is pending. A sender withdraws an accepted offer that it will not use.
- **Cost:** One message for each such offer. Earlier releases ignore it.
- **Test:** `TestFailingReceiverThatAnswersFirstGetsNoSecondStream`, `TestAcceptanceThatComesTooLateKeepsNoReservation`.

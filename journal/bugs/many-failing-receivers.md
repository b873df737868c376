# Partly open: many failing receivers in a row use up the grace period

- **Found by:** The simulator's seeds with lasting faults.
- **Symptom:** With 22 peers that accepted and then failed, a document was still on its holder after 60 s. With 43 it had not moved after 10 minutes.
- **Cause:** Each attempt waited for a backoff of up to 2 s. A sample of 16 candidates could consist of failed ones, a failure was forgotten before all had been tried, and a sweep returned to its last receiver although that had failed.
- **Fix:** Peers that have not failed are drawn first, and no failure is forgotten during a run of failures, of up to 256. The first refusal by a receiver causes no backoff. A small document now passes 43 failing receivers in time, and 193 within 10 minutes. What stays open: a sender learns that a receiver fails only by sending to it, so a document is late once those streams need the grace period. Sending to several at once would multiply the copies and share the same uplink.
- **Proof that no fix exists for the rest:** A receiver that fails at the last byte answers like a working one until then. So whatever order a sender chooses, its first n receivers can be the failing ones, and cost n times the document's size on its uplink.
  For n large enough that exceeds any limit. Only the experience of other senders could help, and no one has it when the receivers begin to fail.
- **Cost:** Up to 256 attempts without a pause. The seeds once had at most 8 failing receivers. They now have no cap, and their oracle counts the uplink time of the first stream to each as part of the holder's load. One of 1,000 seeds needed that.
- **Test:** `TestDocumentPassesManyFailingReceivers`, `TestKnownIssueManyFailingReceiversUseUpTheGracePeriod`.

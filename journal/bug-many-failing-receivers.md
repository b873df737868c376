# Open: many failing receivers in a row use up the grace period

- **Found by:** The simulator's seeds with lasting faults.
- **Symptom:** With 22 peers that accepted and then failed, a document was still on its holder after 13 to 17 attempts and 60 s. With 43 it had not moved after 10 minutes under one seed, probably because a failure is forgotten before all have been tried. A document that takes minutes to send is late after two failures.
- **Cause:** A sender learns that a receiver fails only by sending to it.
- **Tried:** Each failed receiver goes last for an epoch, and at least for 2 minutes. No order avoids them the first time. Sending to several at once would multiply the copies and share the same uplink.
- **Cost:** None.
- **Test:** `TestKnownIssueManyFailingReceiversUseUpTheGracePeriod`.

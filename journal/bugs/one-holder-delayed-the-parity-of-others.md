# One unreadable holder delayed the parity of other holders' documents

- **Found by:** The run with 12,000 peers, where 4,000 imported documents waited up to 15 minutes, beside derivations that failed for one holder. The simulator showed a cause; that it is the only one is not shown.
- **Symptom:** A holder of 32 of 512 documents answered pings, but no stream. Five minutes after the encoding began, 65 documents of other holders still had no parity.
- **Cause:** All members of a failed stripe shared one backoff, which doubles up to an epoch. They returned to the same plans, and kept sharing stripes with the unreadable ones.
- **Fix:** The encoder already reports the holders that it could not read. Only their members now back off, and the others are planned again at once. Without a report, all back off as before.
- **Cost:** None measured. The unreadable holder's own documents can still wait for up to an epoch after its return.
- **Test:** `TestUnreadableHolderDelaysOnlyTheParityOfItsOwnDocuments`. All others are protected within 20 s in five seeds.

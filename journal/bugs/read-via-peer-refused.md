# A read via a named peer was refused while the client compared views

- **Found by:** One failure of `TestClientReadsViaOnePeer` under load.
- **Symptom:** `no_majority` with "no recent comparison of views", instead of `not_holder`.
- **Cause:** An isolated answer needs a comparison that began after the request. An ordinary read retries after it, but a read via one peer made only one attempt. On a loaded machine, a slow check can leave a witness isolated.
- **Fix:** Such a read asks the same peer again after the comparison.
- **Cost:** None.
- **Test:** `TestReadViaAnIsolatedHolderWaitsForAComparison`.

# Open: a void revocation keeps a peer out of service

- **Found by:** A test of the promises on nine real peers, in 5 of 6 runs. In the sixth, the peer never logged the order.
- **Symptom:** An administrator was revoked while two peers were cut off, and then revoked one of those with `--force`. After the heal that order was void, but 75 s later the peer still refused every request.
  Its documents were unreadable. Its log and `doctor` advised `salvage`, which exited with 2: "is not revoked". A restart helped in 1 of 5 runs. No data was lost, and no answer was wrong.
- **Cause:** From reading the code: nothing undoes `Node.beginRevocation` when `discardVoidOrders` removes the order. A peer that considers itself revoked also starts no directory exchange, so it usually never receives the revocation of the administrator.
- **Not tried:** No fix was tried. It was found too late for a change of the revocation to be tested.
- **Cost:** `revoke --force` and then `salvage` returned every document in 5 of 5 runs. The peer needs a new identity.
- **Test:** `TestKnownIssueVoidRevocationKeepsAPeerOutOfService`.

# The parity of a lone document must fit on one peer (open)

- **Found by:** A review of the known issues.
- **Symptom:** With 8 MiB free on every peer, an imported document of 4 MiB gets no parity, although each of its 11 rows has 1 MiB. The wait for protection names the obstacle.
- **Cause:** One encoder stores all rows of a new stripe, and commits them together. [Cutting the member](../cut-stripes.md) has reduced that from 11 times the document to 2.75 times.
- **Not built:** A first derivation of 4 rows, and later fills. The 4 rows already decode the document, so the encoder would need its size once. The ledger would need a new stripe that commits in part, and each fill reads the document again.
- **Reach:** A document above 64 MiB is stored in chunks, so the largest lone one needs 176 MiB on one encoder. Only an earlier client stores larger objects.
- **Test:** `TestKnownIssueParityOfALoneDocumentMustFitOnOnePeer`.

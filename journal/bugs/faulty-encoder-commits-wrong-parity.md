# A faulty encoder committed wrong parity

- **Found by:** A review of the known issues.
- **Symptom:** A confirmed document counted as protected by rows that do not decode. Only a later repair, sample or `audit` found that.
- **Cause:** The encoder checked every source and every output against a recorded digest. A new row has none: its digest was computed from whatever the product had given.
- **Fix:** The encoder folds each source and each output into 513 bytes by XOR, which commutes with the code. It encodes the folded sources with the library's own matrix, and compares. A difference fails the derivation before any commit.
  A new row is folded after it is hashed, so a later change of its bytes contradicts its digest, which every handoff checks.
- **Wrong first version:** Each block began at offset 0 of the checksum. The same wrong bit in two blocks then cancelled, which is how a faulty memory cell behaves.
- **Cost:** About a tenth more processor time for the product and its hashes. In three alternating runs on a loaded machine, 3,000 stripes of 4 KiB took 0.27 to 0.35 s before and 0.30 to 0.35 s after, and 100 of 200 KB took 0.31 to 0.38 s and 0.35 to 0.42 s.
- **Still open:** A modified encoder can skip its check: `TestKnownIssueModifiedEncoderCommitsWrongParity`. Only a second peer that reads every member and row could tell, which would about double the traffic and the delay of each protected write. That was not built.
- **Test:** `TestEncoderWithAFaultyProductReturnsNoDigests`.

# An evacuation put a confirmed document on its encoder

- **Found by:** Independent testing of parity.
- **Symptom:** With all 12 peers running, the holder of a document that was just confirmed reported danger. In about one round of ten it chose the encoder, which still had every row. That one peer's loss then destroyed the document.
- **Cause:** A peer in danger asked for no check of its receiver. That was nearly harmless while a write waited for the dispersal of its rows, and is not since a stripe protects from its commit on.
- **Fix:** It avoids the receivers whose loss would be fatal. It still takes one if no other is reachable, or after four failed handoffs of that batch.
- **Cost:** The leader checks each evacuated copy, and a refusal costs a round trip.
- **Test:** `TestEvacuationAvoidsTheEncoderOfAConfirmedDocument`; `TestDangerSendsDocumentsToAFatalReceiver` for the fallback.

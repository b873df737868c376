# Every search queued an offer for the same silent peer

- **Found by:** The simulator, with five of seven holders stopped.
- **Symptom:** A peer in danger needed over 10 s for 67 small documents, because its 16 slots were taken by earlier searches.
- **Cause:** Only one search waits for a suspect peer, but an offer counted only once it had a dial slot. Each search therefore queued its own, and each of those kept one of four slots for 1.4 s.
- **Fix:** An offer counts from the moment that it is queued.
- **Cost:** None measured.
- **Test:** `TestDangerSendsDocumentsToAFatalReceiver`.

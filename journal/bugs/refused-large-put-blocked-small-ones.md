# Refused puts of one large document made its group refuse every put

- **Found by:** Independent testing of the staged commit.
- **Symptom:** After retries of a put whose parity fitted on no encoder, a put of 1 kB failed with "no space" for over a minute, in an empty archive. A full archive also stayed closed after deletes.
- **Cause:** A single stripe of up to 16 MiB that fitted nowhere paused all new stripes of the group, for up to an epoch, and each waiting write got that pause as its obstacle.
- **Fix:** The pause applies only to recorded documents that are at least as large as the refused one. A staged version always gets its own searches, and fails only by those.
- **Cost:** A put that is refused for its parity costs two searches for an encoder. An imported document that was refused itself still waits for its backoff.
- **Tests:** `TestRefusedLargePutsBlockNoSmallWrite`, `TestPutSucceedsAsSoonAsItsParityFits`.

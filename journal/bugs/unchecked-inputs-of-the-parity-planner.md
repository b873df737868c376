# Four inputs of parity had no bound or check

- **Found by:** A reading of the code.
- **Symptom:** One client could have every stripe replaced again and again. A follower kept the blocked slots of removed stripes. Two concurrent writes suspended early stripes for a tenth of an epoch. An interruption before a derivation's start would have crashed its peer.
- **Cause:** Every report of a wrong stripe was believed. Only a leader takes the blocked slots. Any store of two objects counted as an import. The timer was created at the start.
- **Fix:** A client other than an administrator has one stripe replaced in an epoch, and a write-only one none. Blocked slots end with their stripe. An import needs 16 objects in shared stores within the period. The constructor creates the timer.
  A sample cannot check a report instead, since it reads only 5 of the 11 rows of a small stripe.
- **Cost:** One reader that meets several wrong stripes has them replaced in turn. `audit` is not limited.
- **Test:** `TestClientHasOneReportedStripeReplacedInAnEpoch`, `TestBlockedSlotsEndWithTheirStripe`, `TestOnlyManyObjectsInSharedStoresAreAnImport`, `TestDerivationMayBeInterruptedBeforeItStarts`.

# Simulated derivations overloaded full uplinks, and hid how slowly parity disperses

- **Found by:** The simulator. With slightly different schedules, a document on mixed home links was held for 94 and 102 s, against the test's 90.
- **Symptom:** One peer, with 140 to 150 MB on an uplink of 150 MB an epoch, handed off 3 documents a second while the import was encoded, and 4.4 afterwards.
- **Cause:** The link model gave each of a holder's four derivations the whole read rate, together 40% of the uplink. A real peer gives all of them 0.8 of that rate, which is 8%.
- **Fix:** `sharesDerivationRate` models that. In the schedule that had failed, sharing the whole rate gave 67 s. With the share of 0.8, the three cases have 58, 59 and 66 s.
- **What it showed:** The columns had taken that bandwidth from the documents. Without it, the mixed case has established stripes for 32% of its documents after 8 epochs instead of 64%, and the test expects half.
  Nearly all stripes are computed by then. Their rows wait on encoders whose documents fill 80 to 92% of the uplink, because the fast peers already hold three times the mean. That is open.
- **Failed:** The model for every test. It moved the schedule of two tests of space that depend on theirs, so only the tests of home links turn it on.
- **Tests:** `TestClassesAndParityMakeNoDocumentLateOnHomeLinks`, `TestKnownIssueParityStaysOnItsEncodersOnMixedUplinks`

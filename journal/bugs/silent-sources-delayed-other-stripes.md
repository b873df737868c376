# A sleeping source delayed every stripe of its derivation

- **Found by:** The load generator's scenarios `split` and `night`.
- **Symptom:** Overwrites waited 10 to 30 s for a fill that then took 30 ms. Some derivations lasted 52 s, and kept the slots of their leader and their encoder.
- **Cause:** An encoder cancelled a slow request only once half of them were answered, and only if *every* stripe in it had another source. Otherwise it waited twice for the stall timeout of 30 s. All stripes of a derivation commit together, and a stripe has one derivation at a time.
- **Fix:** The encoder pings the holder of a request that has run for 1 s. It drops a holder that is silent for 2 s if any stripe can do without it, and otherwise after three pings. Once a stripe is computed, it asks no holder that the group has marked.
- **Cost:** A ping a second for each slow request. A dropped stripe returns in a later derivation.
- **Test:** `TestEncoderReplacesSilentSourcesThatAreTheMajority`, `TestStripeWithoutEnoughSourcesDelaysNoOtherOfItsDerivation`.

# A slow uplink idled after a wave of stores

- **Found by:** A simulated import on mixed links, under further seeds.
- **Symptom:** A peer whose load needed 54 s of a 60 s epoch sent nothing for 4 s, and its documents stayed for 72 s.
- **Cause:** The plan omitted the batches that had just arrived, because they may not start yet.
- **Fix:** On a limited uplink they count, and make the older batches start.
- **Cost:** None.
- **Test:** `TestSharesFollowUplinks` under more seeds.

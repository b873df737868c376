# One damaged profile kept `renew` from renewing any peer

- **Found by:** A reading of the code.
- **Symptom:** Beside a damaged `client.toml`, `renew` failed with that file's name, and did not say that it had asked no peer.
- **Cause:** The first failed path ended the command.
- **Fix:** It renews everything else, reports that, and then fails with each path's error.
- **Cost:** None.
- **Test:** `TestDamagedProfileStopsNoOtherRenewal`.

# A peer whose measurements failed accepted more than it could send

- **Found by:** A repetition of an independent tester's case on real processes. It showed in one of three runs.
- **Symptom:** A 256 kbit/s uplink had no estimate for 80 s, accepted 4 MB meanwhile, and held a document for 203 s of a 120 s epoch.
- **Cause:** Without an estimate a peer offered twice its peak rate, which the padding had raised to that of the link. Its plan meanwhile assumed a fast link.
- **Fix:** It then offers only what its peak rate sends in three quarters of the grace period. Stores during a first measurement keep the former limit.
- **Cost:** A peer without an estimate takes a smaller share.
- **Test:** `TestLoadWithoutAnEstimateFitsInTheGracePeriod`.

# A port that was closed for 23 s kept a peer outbound-only for 10 minutes

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** 20 documents stayed for over 600 s, since that peer was their only dialable receiver.
- **Cause:** Only a dialable peer had its port checked every 20 s.
- **Fix:** An outbound-only peer does so too. After a demotion the full check, which can restore a port mapping, is repeated at intervals from 20 s to 10 minutes.
- **Cost:** One dial to each outbound-only peer every 20 s.
- **Test:** `TestPeerBecomesDialableSoonAfterItsPortOpens`.

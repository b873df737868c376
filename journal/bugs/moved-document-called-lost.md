# Documents that had moved were reported as lost or unreachable

- **Found by:** An independent tester of the clients.
- **Symptom:** A resumed `export` called documents lost after their former holder had left. `ls` showed `holder_unreachable` around a clean stop.
- **Cause:** The record was fetched again only for `missing` and `corrupt`, and all those fetches shared one timeout.
- **Fix:** Every damage is confirmed against the current record, with a timeout for each fetch. After a handoff the new holder is asked, up to three holders.
- **Cost:** One request to the group for each stranded document in a listing.
- **Test:** `TestCheckOfAnOldRecordAsksThePresentHolder`.

# The write-back of an idle `rclone mount` was refused for good

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** After one `ls` had failed in an outage, a saved file got 409 for over 13 minutes in a healthy archive.
- **Cause:** A regression of [the guard that no longer expires](s3-guard-expires.md). Only a lookup ended it, and a mount repeats its write without one.
- **Fix:** One failed call misleads rclone into at most one upload of each name, because its next attempt lists again. Each refused upload therefore accounts for one failed call, and a write beyond them passes. It must wait 30 s, so that the retry after a lost refusal does not. Admitting every second write would have admitted the second of two misled processes.
- **Cost:** The write-back is late: 2 refusals and about 2 minutes in the tester's case, and by calculation up to 80 minutes after 16 failed calls.
- **Test:** `TestEachFailedCallCausesOneRefusalOfAName`.

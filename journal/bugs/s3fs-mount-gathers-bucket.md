# s3fs cannot mount a large bucket over a slow link (open)

- **Found by:** An independent tester of the S3 gateway, on real processes, without any fault.
- **Symptom:** With 60,000 documents and a downlink of 1 Mbit/s, s3fs 1.90 with `retries=1` waited for 124 s and exited. 40,000 took 15 s at 8 Mbit/s.
- **Cause:** s3fs checks its bucket by a listing without a delimiter, and uses only the status. The gateway gathers and sorts every key for that first page. By reading, it refuses over 2,000,000 on any link.
- **Not tried:** Answering that request of s3fs from the bucket's marker. It was found too late to be tested.
- **Test:** `TestKnownIssueS3fsMountGathersTheWholeBucket`.

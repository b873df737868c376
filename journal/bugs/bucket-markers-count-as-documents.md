# Bucket markers counted as stranded or lost documents

- **Found by:** An independent tester of the dashboard, in a browser.
- **Symptom:** `status` and the page stayed red, while `ls --stranded` listed nothing.
- **Cause:** Only the total of objects excluded the markers.
- **Fix:** Every count of `status` and `audit` excludes them, because a bucket needs only its record.
- **Cost:** None.
- **Test:** `TestBucketMarkersAreNeitherStrandedNorLost`.

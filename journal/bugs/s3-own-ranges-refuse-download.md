# `aws s3 cp` could not download a large document from a slow holder

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** With `--max-upload 4Mbit` and 80 MiB, the only reader got 503 for its own parallel ranges.
- **Cause:** The gateway waited for its other downloads only after `object_busy`, which the client package reports as `overloaded`. No test reached that wait.
- **Fix:** After `overloaded` it waits for the answers to its other reads of that name, and then for the end of one. If none is running, it tries once more after a second. That retry alone failed: a slow holder takes longer to answer a read that it has admitted.
- **Cost:** A refusal that the readers of other machines cause takes one more second and request.
- **Test:** `TestGatewayQueuesTheRangesThatASlowHolderRefuses`.

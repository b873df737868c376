# The gateway acknowledged requests of which it ignored a part

- **Found by:** A reading of each route against the source of gofakes3 and botocore's model of S3.
- **Symptom:** Each of these got a success.
  - A completion with two parts in one `Part`, a misspelled `part` or a second root stored a truncated object.
  - DeleteObjects ignored unknown elements, also inside a key. CreateBucket ignored tags.
  - `x-amz-expected-bucket-owner`, a storage class, the checksum algorithm of a copy and any unknown `x-amz-*` header had no effect.
  - Chunks without a streaming `x-amz-content-sha256` were stored with their framing.
  - `x-id=CopyObject` without a source emptied the object, and `x-id=DeleteObject` without a key deleted a bucket.
  - An empty `marker` or `continuation-token` hid the real start of a page, and any base64 text served as a token, and skipped keys.
- **Cause:** The XML decoder drops what it does not know, and the gateway listed the headers that it refuses instead of those that it understands.
- **Fix:** Each XML body has a schema, and a write may have only the listed `x-amz-*` headers. `x-id` must name the selected call, the decoded length always applies, and a token must have the form that the gateway issues. A copy computes the requested checksum.
- **Cost:** A client that sends a harmless header which is not listed gets 501. rclone, the aws CLI, boto3 and s3fs-fuse 1.90 send none; appends, patches and renames through s3fs-fuse gave the right bytes for objects of 1 KB to 51 MiB.
- **Test:** `TestGatewayRefusesPartlyUnderstoodWrites`, `TestGatewayContinuesOnlyTheRequestedListing`.

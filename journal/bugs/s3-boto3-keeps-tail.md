# boto3 kept the tail of a broken download

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** A connection broke while the document was overwritten. `download_file` succeeded, and the file had the new version and then the rest of the old one.
- **Cause:** s3transfer repeats a GET of under 8 MiB without `If-Match`, and does not truncate its file. The gateway need not see the break.
- **Fix:** That retry does differ from a plain `get_object`: its user agent has the feature ID `G`, and such a transfer begins with a HEAD or a listing. Only its first GET after that may have a recent version that this process has not described. Requiring a description for the first one too would fail downloads that merely follow an overwrite.
- **Cost:** After a restart of the gateway, a running `aws s3 sync` gets 412 for the documents of the last hour. So can the second of two concurrent downloads, if an overwrite comes between their GETs. Up to two million hashes in memory.
- **A regression:** One flag for each name refused 6 of 1,648 concurrent downloads beside a writer, as a tester found. Counting HEADs fixed that, but [joined versions](s3-earlier-lookup-admits-a-retry.md), and was undone: `TestKnownIssueConcurrentTransferIsRefusedAfterAnOverwrite`.
- **Still open:** With `response_checksum_validation = when_required`, s3transfer 0.19 sends no HEAD, so its retry equals its first request. A lookup by another botocore on the machine admits the retry, and a release without feature IDs is not recognized. `TestKnownIssueBoto3KeepsTheTailOfABrokenDownload`.
- **Failed attempt:** The rule was extended to the first range, which `when_required` requests. A `download_file` of a new document then failed without any fault. That request is also the retry at a restarted gateway, so no rule admits only one. Likewise HEAD, GET, HEAD, GET are both two healthy downloads, and a broken one beside another process's lookup.
- **Test:** `TestBoto3JoinsNoVersionsAfterAGatewayRestart`, `TestGatewayRefusesARepeatedTransferAnotherVersion`.

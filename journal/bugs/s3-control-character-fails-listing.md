# ListObjects failed for a prefix with a control character

- **Found by:** An independent tester of the S3 gateway, with random keys.
- **Symptom:** Status 500, also with `encoding-type=url`. ListObjectsV2 worked.
- **Cause:** gofakes3 returns the prefix of that call unencoded, and XML cannot contain it.
- **Fix:** Such a prefix is returned encoded.
- **Cost:** boto3 does not decode that field. The keys are right.
- **Test:** `TestGatewayListsAPrefixWithAControlCharacter`.

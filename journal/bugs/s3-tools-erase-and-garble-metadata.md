# `rclone copy` erased metadata, and the AWS tools garbled it

- **Found by:** Independent testing of clients.
- **Symptom:** After rclone had corrected a modification time, keys that are not ASCII were gone, and a line break was a space. boto3 read `Köln` as `KÃ¶ln`, and could not read a document with 100 keys. 60 keys that `put` accepted were too large for a copy.
- **Cause:** These tools store the headers of a HeadObject again, and net/http drops or alters what no header can carry. Python reads Latin-1, and at most 100 headers. The size limit counted the prefix of each key.
- **Fix:** The headers state all metadata, and a store decodes them. Such a value becomes an encoded word of RFC 2047. Keys without a header of their own share `x-amz-meta-custody-other`. The limit applies to the decoded keys and values.
- **Rejected:** Keeping the hidden keys in a copy onto itself would not cover a move, a multipart copy or a download and upload. Encoding all that is not ASCII for every client would change what rclone reads today.
- **Cost:** Programs that use boto3 get such values encoded, as from S3.
- **Test:** `TestS3ToolsKeepAllMetadataOfADocument`.

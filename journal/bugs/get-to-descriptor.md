# `get` appended its report to the document, or destroyed a redirected file

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** `/dev/stdout --json` on a pipe got the report too. `/dev/fd/3` replaced the file behind it.
- **Cause:** Only a regular file on stdout was recognized.
- **Fix:** A path that names an inherited descriptor is written through that descriptor, and stdout gets no report if it has the document.
- **Cost:** None.
- **Test:** `TestGetWritesOnlyTheDocumentToADescriptor`.
- **Found in the first fix** by an independent tester: `/dev/stderr` still got the report. It is now treated like stdout. `TestGetWritesNoReportIntoTheFileOfStderr`.

# Thousands of concurrent deletes had an unknown outcome for good

- **Found by:** An independent tester of the Go package, with 8,000 concurrent deletes in one group and no fault.
- **Symptom:** About 3,900 got "outcome unknown", also when repeated with their tokens, and their documents remained.
- **Cause:** All tokens had the same position. The first 4,096 deletes made the group discard the outcomes since then, and a token never advanced.
- **Fix:** The client reads the record again. If it still has the version from before the command, in the same generation, the command was not applied. The client then repeats it with the same request ID and a position from before that read.
- **Rejected:** A limit on one client's deletes in flight, which helps neither against other clients' writes nor a late repetition.
- **Cost:** One more read and log entry for each such refusal. A delete stays unknown if the document is gone or was replaced.
- **Test:** `TestMoreConcurrentDeletesThanRetainedOutcomesAreResolved`.

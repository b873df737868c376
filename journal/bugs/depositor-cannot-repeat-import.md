# Open: the depositor of a collection cannot always repeat an `import`

- **Found by:** Independent testing of collections and of the archivist's commands.
- **Symptom:** The repetition fails for a file with another modification time, as after `cp -r`, and for a protected document whose holder is away. Nothing is lost.
- **Cause:** Such a depositor compares only a tag, which covers the metadata key `mtime`. It may not ask for stripes, so it cannot have the shards confirmed.
- **Fix:** None. A tag without `mtime` changes a released format, and would acknowledge an S3 write whose time was not stored. The group's own count of shards includes holders whose loss nobody has noticed, and a depositor may destroy its original after a success.
- **Test:** `TestKnownIssueDepositorCannotRepeatAnImportWithOtherTimes`, `TestKnownIssueDepositorCannotRepeatAnImportBesideAnAbsentHolder`

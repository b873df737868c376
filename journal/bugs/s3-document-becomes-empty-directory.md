# rclone 1.60 took a document for an empty directory

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes, with the rclone of Debian 12.
- **Symptom:** After an outage, `cat`, `copy` and `delete` of one document did nothing, and its `sync` emptied the destination. Each exited with 0. That was with `--low-level-retries 1`; its default retries outlasted an outage of 18 minutes. rclone 1.73.3 stops with an error.
- **Cause:** That release lists `KEY/` after any failure of its first HeadObject, and the gateway answered with an empty page.
- **Fix:** rclone gets 409 for an empty listing of `KEY/` if `KEY` exists. A release that sends no invocation ID, such as 1.60, gets it even without a record of the failure, which a stopped gateway would lack. The user agent cannot decide: the builds of Debian and conda-forge send no release.
- **Cost:** One lookup for each such listing. Such a release cannot fill a new directory with the name of a document, because it sends the same listing. `TestKnownIssueOldRcloneFillsNoDirectoryWithTheNameOfADocument`.
- **A regression:** The rule at first covered every release, and a further tester showed that cost with 1.73.3. Releases between the two were not tried.
- **Limit:** If `KEY/` has documents too, rclone reads those. That listing is also a right one, as in a mount.
- **Test:** `TestRcloneListsNoObjectAsAnEmptyDirectory`.

# After a failed HeadObject, rclone deleted a document or a newer file

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** After an outage, `sync --max-age` and `delete --max-age` deleted an old document, and `copy --update` from the archive replaced a newer file. Each exited with 0.
- **Cause:** rclone takes the current time for that of a listed key whose HeadObject fails. The gateway recorded the failure, but refused only stores.
- **Fix:** It also refuses rclone's next delete, read or copy of that key, unless a retry of that call has succeeded or rclone has listed the key again. A later page of the same listing does not count.
- **Cost:** One more attempt of the command, or one EIO in a mount.
- **Failed attempt:** Refusing until any later HeadObject. A further tester showed that `copy --update` sends a second one after its decision, and that a mount sends none, so a HeadObject that Ctrl-C had cancelled in another process blocked it. [Ignoring cancelled calls](bug-s3-timed-out-head-sets-no-guard.md) failed too.
- **Still open:** `move --update` to the archive deletes a newer file without a further request, and by reasoning so does `sync --min-age` from it. The gateway cannot answer the HeadObject without a majority, and has nothing else to refuse. Nor does it know of a HeadObject that never reached it. `TestKnownIssueRcloneDiscardsANewerFileAfterAFailedHead`.
- **Test:** `TestRcloneNeitherDeletesNorReadsAfterAFailedHead`.

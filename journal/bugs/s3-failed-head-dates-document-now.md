# After a failed HeadObject, rclone deleted a document or a newer file

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** After an outage, `sync --max-age` and `delete --max-age` deleted an old document, and `copy --update` from the archive replaced a newer file. Each exited with 0.
- **Cause:** rclone takes the current time for that of a listed key whose HeadObject fails. The gateway recorded the failure, but refused only stores.
- **Fix:** It also refuses rclone's next delete, read or copy of that key, unless a retry of that call has succeeded or rclone has listed the key again. A later page of the same listing does not count.
- **Cost:** One more attempt of the command, or one EIO in a mount.
- **Failed attempt:** Refusing until any later HeadObject. A further tester showed that `copy --update` sends a second one after its decision, and that a mount sends none, so a HeadObject that Ctrl-C had cancelled in another process blocked it. [Ignoring cancelled calls](s3-timed-out-head-sets-no-guard.md) failed too.
- **Still open:** `move --update` to the archive deletes a newer file without a further request, and by reasoning so does `sync --min-age` from it. The gateway has nothing to refuse. Nor does it know of a HeadObject that never reached it. `TestKnownIssueRcloneDiscardsANewerFileAfterAFailedHead`.
- **Failed attempt for those:** A gateway that answered such a HeadObject from its last listing, with a placeholder. `move --update` then stored the newer file. But `rclone lsjson --stat` without any flag reported a document that had been deleted before the outage, and exited with 0.
- **Also open:** A second rclone on the machine ends the guard, by a listing or by its own refused and repeated read. `sync --max-age` then deleted the document, in one run of each. Those requests equal the first one's next attempt, which must end it. With `--user-agent rclone/second` the document stayed. `TestKnownIssueSecondRcloneEndsTheGuardAfterAFailedHead`.
- **Failed attempt for that:** A gateway that identified a client by the process that owns its socket in `/proc`. The document stayed. But in a healthy archive `copy --no-check-dest --retries 1` failed in 3 of 3 runs instead of only the first, and `delete` failed through a forwarder with one process for each connection. It cannot work across machines either. Using the process for this guard alone was not built.
- **Test:** `TestRcloneNeitherDeletesNorReadsAfterAFailedHead`.

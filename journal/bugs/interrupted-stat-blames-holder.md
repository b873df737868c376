# An interrupted `Stat` called a healthy holder unreachable

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** After Ctrl-C on `rclone sync`, the gateway refused rclone's deletes of intact documents.
- **Cause:** `Stat` returned the result of a check that its context had ended, and the gateway recorded a placeholder.
- **Fix:** It returns `ErrRefused`, as a listing does.
- **Cost:** A context that ends before a silent holder's timeout yields no record.
- **Test:** `TestInterruptedStatBlamesNoHolder`.

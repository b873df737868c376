# A put took the class of its body's error

- **Found by:** An independent tester of the command line and the Go package, on real processes.
- **Symptom:** A put whose body came from a failing `Get` matched that error's class, such as `ErrNotFound`.
- **Cause:** The cause was wrapped with its code.
- **Fix:** The failure of a body, a `Finalize` or a temporary file keeps its cause, but neither its code nor its class.
- **Cost:** None.
- **Test:** `TestPutDoesNotTakeTheClassOfItsBodysError`.

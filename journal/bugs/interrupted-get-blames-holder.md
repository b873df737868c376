# An interrupted `get` reported its holder as unreachable

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** After SIGINT it exited with 4, and advised storing the document again.
- **Cause:** The reader blamed the holder for a stream that its own context had ended. The command line preferred any code to the cancellation.
- **Fix:** A cancelled read blames no holder. Each command reports a refusal that its signal caused as `interrupted`. An unknown outcome keeps its code.
- **Cost:** None.
- **Test:** `TestInterruptedGetBlamesNoHolder`.

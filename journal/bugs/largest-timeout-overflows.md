# A put hung with the largest timeout

- **Found by:** An independent tester of the Go package.
- **Symptom:** With `Options.Timeout` near `math.MaxInt64`, `Put` never returned.
- **Cause:** The deadlines overflowed.
- **Fix:** The client limits the timeout to one year.
- **Cost:** None.
- **Test:** `TestLargestTimeoutDoesNotOverflow`.

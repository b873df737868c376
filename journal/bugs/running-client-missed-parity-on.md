# A running client confirmed single copies after `parity=on`

- **Found by:** Independent testing of the stripe rules.
- **Symptom:** For up to 10 s after `settings set parity=on`, a gateway answered 200 at once. The loss of the holder then lost the document.
- **Cause:** The client waived the wait on its cached settings, which only the next comparison of views replaced.
- **Fix:** Settings that waive the wait count only if the group's leader agrees.
- **Cost:** One more round trip for each write while parity is off.
- **Test:** `TestRunningClientWaitsOnceParityIsOn`.

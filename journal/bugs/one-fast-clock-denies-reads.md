# One peer with a fast clock made `get` fail as denied

- **Found by:** An independent tester of the operator's tools, on real processes with shifted clocks.
- **Symptom:** One peer of eight took a valid profile for expired, and 11 of 40 commands exited with 1.
- **Cause:** Only the denials of most voters are final. A new client has no route, and so counted no voters: the denial of one proxy was a majority.
- **Fix:** Without a route, a denial is final only if no contact sends the client a view.
- **Cost:** A revoked client can wait for its silent contacts before it fails.
- **Test:** `TestDenialOfAProxyIsFinalOnlyIfNoContactAcceptsTheClient`.

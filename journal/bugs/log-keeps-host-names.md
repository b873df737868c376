# The log kept host names without a dot or a port

- **Found by:** A reading of the code.
- **Symptom:** Such a name stayed in the system journal after an evacuation.
- **Cause:** The pattern required both.
- **Fix:** It also matches those names in lookup and address errors, any name with a port, and bare IPv6 addresses.
- **Cost:** Other text of the form `word:number` is redacted too.
- **Test:** `TestPeerLogRedactsAddressesInErrors`.
- **Regression:** The wider pattern also redacted the time of each log line, because only its RFC 3339 form was excepted. Times are now left alone, and the test parses them.

# `get NAME - --json` printed its error as the document

- **Found by:** Independent testing as a researcher.
- **Symptom:** A pipe received the JSON of the error in place of the contents.
- **Cause:** An error went to stdout unless that had been written to.
- **Fix:** A `get` to stdout reserves it before its first step.
- **Cost:** A script that parsed the error there must read stderr, as it already had to for the report of a success.
- **Test:** `TestGetWritesNoErrorIntoTheStreamOfTheDocument`.

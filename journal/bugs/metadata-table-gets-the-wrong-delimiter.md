# `import --metadata` split a semicolon file at commas

- **Found by:** Independent testing as an archivist.
- **Symptom:** With the title `Author (surname, name)`, the command blamed a valid row.
- **Cause:** The first delimiter that yielded any key title won, and `name` is one.
- **Fix:** Of those delimiters, the one that splits most rows like the header wins, then the one with the preferred title, then the tab or semicolon. Lists of volunteers share the rule.
- **Cost:** None.
- **Test:** `TestMetadataTableFindsItsDelimiterBesideOthersInATitle`.

# Two bags that were imported to one prefix at once spoiled each other

- **Found by:** Independent testing of bags.
- **Symptom:** In 4 of 5 attempts the loser had stored its manifest, so the exported bag was invalid.
- **Cause:** The only name that all bags have is `bagit.txt`, whose contents are equal, so no precondition decided.
- **Fix:** That document has a digest of its bag's manifests in its sealed attributes and its deposit tag, and is stored before any other file. Its store is atomic, so one bag wins, and an interrupted import still resumes. Earlier releases ignore the field. Other tools leave it outdated, so it counts only while a manifest has no document. The depositor of a collection cannot ignore it, and is refused a bag that such a tool has amended.
- **Cost:** One more round of stores for an import with bags. A stored bag gains a manifest only with `--overwrite`. Imports with that flag, and S3 tools, are still only detected afterwards.
- **Test:** `TestFirstTagFileReservesThePrefixOfItsBag`; `TestOverwrittenBagCanRegainItsManifest`, since `--overwrite` at first left the former digest.

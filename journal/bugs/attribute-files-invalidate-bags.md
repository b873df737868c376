# Attribute files made bags invalid

- **Found by:** Independent testing as an archivist.
- **Symptom:** `export` wrote `.custody-attributes.jsonl` into a payload, so other tools refused the bag. `import` omitted a payload file of that name, although the manifest listed it.
- **Cause:** Every directory had its own attribute file, and the name was reserved everywhere.
- **Fix:** A bag has one attribute file, beside `bagit.txt`, where BagIt permits unlisted files. Its names are paths. An export removes the lines that an earlier one left in the payload. Further down, a listed file of that name is a document; its lines still apply, unless the bag's own file has newer ones.
- **Cost:** A directory that is moved out of its bag leaves its metadata behind. An import of one that is still inside reads the bag's file, if that is the user's own; the first version of the fix did not, as independent testing of it found. A bag whose tag manifest lists the attribute file beside `bagit.txt` is refused, because an export could not update it.
- **Test:** `TestBagKeepsItsPayloadAndItsMetadataInAnExport`.

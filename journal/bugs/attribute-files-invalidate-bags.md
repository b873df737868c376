# Attribute files made bags invalid

- **Found by:** Independent testing as an archivist.
- **Symptom:** `export` wrote `.custody-attributes.jsonl` into a payload, so other tools refused the bag. `import` omitted a payload file of that name, although the manifest listed it.
- **Cause:** Every directory had its own attribute file, and the name was reserved everywhere.
- **Fix:** A bag has one attribute file, beside `bagit.txt`, where BagIt permits unlisted files. Its names are paths. An export removes the lines that an earlier one left in the payload. Further down, a listed file of that name is a document; its lines still apply, unless the bag's own file has newer ones.
- **Cost:** An import of only a bag's `data` does not see the metadata. A bag whose tag manifest lists the attribute file beside `bagit.txt` is refused, because an export could not update it.
- **Test:** `TestBagKeepsItsPayloadAndItsMetadataInAnExport`.

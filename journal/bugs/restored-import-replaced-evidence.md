# `import` replaced the evidence of a version that it stored again

- **Found by:** Independent testing of the clients' fixes.
- **Symptom:** The holder of a metadata change died before parity protected it. The import stored the file again, exited with 0, and the depositor's signature was gone.
- **Cause:** The second store read the file, and the only copy of the evidence had been in the lost version.
- **Fix:** An overwrite that may keep evidence goes through the confirming `BulkWriter`, which retains the sealed object until it is protected.
- **Limit:** A store of equal contents over an unprotected version whose holder is away counts as a repair, and is signed anew.
- **Test:** `TestImportKeepsTheEvidenceOfAVersionThatItStoresAgain`.

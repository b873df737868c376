# `export` replaced an edited attribute line without `--overwrite`

- **Found by:** Independent testing of clients.
- **Symptom:** A repeated export printed "1 unchanged", exited with 0, and had undone the user's edit. It could also erase the last copy of metadata that the archive had lost.
- **Cause:** Only contents were compared.
- **Fix:** The line of an existing file is replaced only if the archive has all its values, or with `--overwrite`. Otherwise it stays, and the command exits with 1.
- **Cost:** An export that follows a changed or removed value needs `--overwrite`, as after changed contents.
- **Test:** `TestRepeatedExportKeepsAnEditedAttributeLine`.

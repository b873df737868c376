# `export` replaced a file that another process had just created

- **Found by:** A reading of the code, confirmed on real processes.
- **Symptom:** Two exports of different prefixes wrote the same 1,000 paths at once, without `--overwrite`. In 11 of 15 runs they reported up to 1,059 files as written.
- **Cause:** A check, and later an act: `lstat`, and then a rename that replaces its target.
- **Fix:** A file gets its name by `RENAME_NOREPLACE`, or else by a hard link. Both fail if the name exists.
- **Cost:** One `open` for each file. A file system with neither, such as FAT outside Linux, still gets the check and the rename.
- **Test:** `TestConcurrentExportsReplaceNoFile`.

# `export` wrote second files beside names in another Unicode normalization

- **Found by:** A review of the known issues.
- **Symptom:** After a copy through macOS, another export into the tree wrote each accented name again, and an import then stored both.
- **Cause:** `export` compared paths byte by byte.
- **Fix:** A document without a file of its own spelling takes the file of another one, unless that is a document too. The line of the attribute file follows.
- **Cost:** A few `lstat` calls for each accented name, and a lookup for each converted one. A missing file costs one listing for each converted directory above it: independent testing found that the first fix split a bag between two spellings of its directory.
- **Test:** `TestExportWritesNoSecondFileBesideAnotherSpelling`; `TestExportKeepsTwinNamesApartInAConvertedDirectory`, since the second fix looked twins up under the directory's local spelling, and so swapped their files; `TestExportFindsItsFilesInADirectoryThatHasBothSpellingsInTheArchive`, since the third looked in only one directory.

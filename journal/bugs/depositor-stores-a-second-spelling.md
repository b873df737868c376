# A collection's depositor stored each accented name twice

- **Found by:** Independent testing of clients.
- **Symptom:** After a copy through macOS had changed the Unicode normalization, a repeated import silently stored a second document for each such file.
- **Cause:** The other spellings came from a listing, which that profile may not request.
- **Fix:** It asks for the forms NFC and NFD of each such name.
- **Cost:** A second walk of the tree, and two or three lookups for each such file. A document whose name mixes both forms is found only under that spelling.
- **Test:** `TestDepositorStoresNoSecondSpellingOfAName`.

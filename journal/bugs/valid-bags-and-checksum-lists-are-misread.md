# Valid bags and checksum lists were refused or misread

- **Found by:** Independent testing as an archivist, and a comparison with the output of `sha256sum` and `shasum`.
- **Symptom:** A bag in ISO-8859-1 was invalid. In a bag of version 0.97, the line of `a%2520b` was compared with `a%20b`. Lists failed for a name with CR or only spaces, with `--zero`, `shasum -U` or `SHA512/256`, and if they were named like `manifest-box7.txt`.
- **Cause:** The parser read neither the version nor the encoding in `bagit.txt`, and took every CR for the end of a line, although `shasum` does not escape it.
- **Fix:** The declaration beside a manifest selects its encoding and its escapes, also for `verify --manifest`. Another list keeps its CRs unless all its lines end in one.
- **Cost:** The tables of the encodings add 0.9 MB to the binary. A bag that declares another encoding than its manifest has is now refused if a name is not ASCII.
- **Test:** `TestValidBagsOfEachVersionAndEncodingPass`, `TestLinesOfEachToolFindTheirFile`, `TestZeroTerminatedListHasNoEscapes`.

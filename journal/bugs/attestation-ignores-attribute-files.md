# `check-attestation` accepted any file with the name of an attribute file

- **Found by:** Independent testing of bags.
- **Symptom:** `--against` exited with 0 beside a `.custody-attributes.jsonl` with arbitrary contents, or a link of that name.
- **Cause:** The name alone exempted it, because an export writes such files.
- **Fix:** It must be a regular, well-formed file whose lines name attested paths. The command says that their values are not signed.
- **Cost:** The line of a file that was removed by hand now fails the check.
- **Test:** `TestCheckAttestationAcceptsOnlyTheAttributesOfAttestedDocuments`.

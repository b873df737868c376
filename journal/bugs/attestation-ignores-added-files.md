# `check-attestation` accepted unattested files, and `attest` failed beside a delete

- **Found by:** Independent testing of the archivist's commands, and the promise checker.
- **Symptom:** `check-attestation --against` printed "the files match" for a directory with a file that nobody had attested. `attest` exited with `not_found` if a document was deleted between its listing and its read.
- **Cause:** The comparison went only from the attestation to the files. `attest` took a confirmed absence for a failed read.
- **Fix:** Every file or link that the attestation does not list is named, and fails the check. The attestation itself and the attribute files of `export` are exempt. `attest` omits a document whose absence its group confirms, as a later listing would.
- **Cost:** A directory with further files no longer passes.
- **Test:** `TestCheckAttestationRejectsUnattestedFiles`, `TestAttestOmitsADocumentThatIsDeletedAfterTheListing`

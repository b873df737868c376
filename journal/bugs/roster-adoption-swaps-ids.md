# A roster could give a volunteer the earlier invitation of another

- **Found by:** A reading of the code.
- **Symptom:** Two names shared their first 48 characters, and the register lacked their files.
- **Cause:** Such files were matched by their truncated names, in order.
- **Fix:** An ambiguous match is refused. The register also keeps the domain, so a changed domain is reported after the file has been moved.
- **Cost:** Each of these volunteers must be invited alone once.
- **Test:** `TestRosterRefusesToGuessTheOwnerOfAnUnrecordedFile`, `TestRosterKnowsTheDomainOfAMovedInvitation`.

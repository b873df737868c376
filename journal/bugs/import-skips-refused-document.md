# `import` reported documents as unchanged although every read refused them

- **Found by:** An independent tester of [the refusal of the version before a kept overwrite](version-before-lost-overwrite-is-served.md), on real processes.
- **Symptom:** `import` of the earlier contents exited with 0 and "8 unchanged", also with `--overwrite`, while each `get` exited with 4. `ls --stranded` listed none of them.
- **Cause:** `GetRecord` refused an undecided version, but `ListRecords` returned its record as intact.
- **Fix:** A listing marks that record as unrecovered. One without names does not, because `audit` would report the intact copy as missing.
- **Cost:** One map lookup for each listed record.
- **Test:** `TestVersionBeforeALostOverwriteIsRefusedWhileThatIsKept`.

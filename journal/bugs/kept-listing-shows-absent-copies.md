# `recover-group` listed kept copies that no disk had

- **Found by:** The promise checker, once it compared the list of kept copies with the disks before it discarded them.
- **Symptom:** 222 of 1,344 copies were listed as "on peer" beside the others, although that peer had wiped them.
- **Cause:** The survivor had missed their overwrite, so the group kept their records, with the damage `unrecovered`. The listing dropped that mark.
- **Fix:** The listing has the field `damage`, and its text says that no readable copy was found.
- **Rejected:** Omitting those rows. A label without bytes has the same mark, and only `--discard` removes it.
- **Cost:** One optional JSON field.
- **Test:** `TestRecoverGroupMarksAKeptVersionThatNoDiskHas`.

# `init`, `invite` and `keys backup` replaced files with keys

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** Two backups to one path both succeeded. Two `invite --roster` gave each name two IDs. `init --ca-key DIR/admin.toml` overwrote the only CA key.
- **Cause:** A check that the path is unused was followed by a replacing rename, and nothing locked the register.
- **Fix:** `fsutil.CreateFile` reserves the path with `O_EXCL`. A roster is processed under a lock on the register's directory, except on Windows. The CA key must not be the same file as another output.
- **Rejected:** A hard link instead of the reservation: FAT, which removable disks have, lacks them.
- **Cost:** A crash between the reservation and the rename leaves an empty file.
- **Test:** `TestOnlyOneConcurrentWriterOfAKeyFileSucceeds`, `TestCreateArchiveRefusesACAKeyPathOfAnotherFile`.

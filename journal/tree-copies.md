# Conflicts, durability and times in import and export

**Conflicts.** Importing two boxes that both had `0001.tif` replaced the only copy of the first. A lookup before the store does not
protect concurrent imports, so each store also carries a precondition. A recovering group refuses preconditions on the names for
which it found no copy, so those are stored without one.

**Durability.** `export` never called fsync. It now synchronizes each file before its rename, and each directory once at the end.
For 20,000 files of 4 KiB from `custody dev`, alternately on a busy 32-core machine, it took 0.81, 0.91 and 0.67 s before, and 2.77, 1.82 and 1.79 s after.
One `syncfs` at the end was not built: only Linux has it, and a replaced file could be empty after a power cut in the middle of the run.

**Modification times** go in the metadata key `mtime`, in rclone's format. `ModifiedAt` would have needed no extra bytes, but it
is S3's `Last-Modified`: an overwrite with an older file would then get "not modified" from `If-Modified-Since`.

# Conflicts, durability and times in import and export

**Conflicts.** Importing two boxes that both had `0001.tif` replaced the only copy of the first. A lookup before the store does not
protect concurrent imports, so each store also carries a precondition. A recovering group refuses preconditions on the names for
which it found no copy, so those are stored without one.

**Durability.** `export` never called fsync. It now synchronizes each file before its rename, and each directory once at the end.
For 20,000 files of 4 KiB from `custody dev`, alternately on a busy 32-core machine, it took 0.81, 0.91 and 0.67 s before, and 2.77, 1.82 and 1.79 s after.
One `syncfs` at the end was not built: only Linux has it, and a replaced file could be empty after a power cut in the middle of the run.

**Shared syncs.** On ext4, XFS and btrfs, the small files that were written during one `syncfs` now share the next, and are renamed after it.
For 100,000 files of 4 KiB on an idle 32-vCPU guest, in turn: 6.48, 6.67 and 6.28 s with an fsync each, and 2.28, 2.15 and 2.07 s with shared syncs.
`ebe09b5` took 1.78, 1.77 and 1.54 s, and `sync` afterwards another 1.13, 0.97 and 0.93 s.
The first version blocked an export of 600 files for over four minutes on a busy machine, because `syncfs` waits for every program's writes.
Files therefore keep their own fsync while the system has over 128 MiB to write, and so do the first 1,024. A backlog that begins just after that check can still delay one sync.
The first version required Linux 5.8, from which `syncfs` reports failed writes of data. But until 5.17 (commit `5679897eb104`) it discards the error of the file system's own sync,
such as a journal commit. Earlier kernels now use an fsync for each file, even those with a backport.

**Modification times** go in the metadata key `mtime`, in rclone's format. `ModifiedAt` would have needed no extra bytes, but it
is S3's `Last-Modified`: an overwrite with an older file would then get "not modified" from `If-Modified-Since`.

## Review

By models that wrote none of the code, before wire version 2.

- **Leak of names.** `import` wrote its list of paths to an unlinked file in `TMPDIR` in plaintext.
  Fix: AES-GCM under a key in memory. (`TestPartitionedPathsWriteNoNameToTheTemporaryFile`)
- On a file system that ignores letter case, `export` wrote two names to one file and exited with 0. It now refuses the second. No such file system was available, so only the comparison is tested.
- Left at that time: `export` does not call fsync. A second run repairs what a power loss damaged.

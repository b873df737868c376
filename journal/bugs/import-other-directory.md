# `import` stored another directory

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** With `link/../scans` as the directory, `import` and `verify` used an unrelated one and exited with 0.
- **Cause:** `filepath.Join` removes `link/..` without looking at the link.
- **Fix:** All three tree commands resolve their directory first.
- **Cost:** None.
- **Test:** `TestTreeCommandsResolveALinkBeforeItsParent`.
- **Found in the first fix** by an independent tester: `/proc/PID/root/PATH` resolved to the PATH of this mount namespace. A resolved path must now be the same file. `TestLinkWhoseTextNamesAnotherDirectoryIsRefused`.

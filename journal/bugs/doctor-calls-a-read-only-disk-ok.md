# `doctor` called a read-only disk "ok", and advised a restart

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** On a peer that had started on a read-only file system, the verdict was "running without its control socket", and the disk passed.
- **Cause:** Such a peer cannot create its socket. Without its report, the check of the disk used only the free space.
- **Fix:** `doctor` asks the kernel whether the file system is read-only, and names that in both checks.
- **Wrong first version:** It did so also if the peer had answered, and so failed a healthy peer through a read-only bind mount.
- **Cost:** None.
- **Test:** `TestPeerStartsOnAReadOnlyFileSystemAndHandsOff`, `TestDoctorThroughAReadOnlyMountBelievesTheRunningPeer`.

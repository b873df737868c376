# systemd did not restart a peer after SIGHUP, and cut its stop short at shutdown

- **Found by:** A reading of the code.
- **Symptom:** SIGHUP first ended the peer without handoffs, and later with exit code 0. At shutdown the handoffs ended after 120 s.
- **Cause:** `Restart=on-failure` counts both as a clean exit. `user@.service` has its own stop timeout.
- **Fix:** After SIGHUP the peer hands off and exits with 1. The release has a drop-in for `user@.service`, which the volunteer guide installs.
- **Cost:** A shutdown can take 10 minutes. The drop-in was not tested under a running systemd.
- **Test:** `TestHangupHandsOffAndExitsWithAFailure`.

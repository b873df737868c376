# `peer.toml` took a bare number for bytes

- **Found by:** Trials of the file as people type it.
- **Symptom:** With `max_storage = 10` a peer accepted nothing. With `max_upload = 20000000` it sent eight times the intended bits. A space before `advertise` made it undialable.
- **Cause:** The decoder stores a TOML integer directly, so the parser of rates never saw it. No size was too small.
- **Fix:** Each is refused with a message that names the setting. A syntax error shows how values are written. An independent tester found that a quoted number still passed, and it is now refused too.
- **Cost:** A peer with such a file does not start until it is corrected.
- **Test:** The test of malformed settings in `internal/storage/datadir/datadir_test.go`.

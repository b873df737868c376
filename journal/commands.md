# Commands, their input and the guides

**Problem.** A command that misreads its input, or succeeds without having done anything, can cost the only copy of a document. The tests did not find
the cases below. They were found by reading, by running each command with good and bad input, and by following the guides in a private network namespace, where the default ports apply.

## Review

By models that wrote none of the code, before wire version 2.

- `get NAME /dev/stdout >> FILE` replaced FILE, and so discarded its other contents.
  Fix: Write to stdout if it is that file. (`TestGetAppendsToTheFileThatIsItsStdout`)
- `--max-storage 0.5` became 0, which means no limit.
  Fix: Refuse it. (`TestParseSize`)
- A key backup could be impossible to restore. A trailing space in the passphrase file became part of the passphrase.
  Fix: Passphrases are trimmed and in NFC, from every source.
- `join` stated the cost at the epoch of `init`. After a change from 10 minutes to an hour, it would overstate the cost six times.
  Fix: The invitation carries the current epoch.
- `ls --holder` with a mistyped ID, and `export` with a mistyped prefix, succeeded silently. After a raid, an empty list reads as "nothing was on it".
  Fix: Both warn.
- `dev` printed a relative profile path and assumed an installed binary. Its lines now work in any terminal, also after `go run`.
- A usage error was not JSON if `--json` followed the bad flag.
- `get` could not write a file whose name is near 255 bytes, because the temporary name was longer.
- Only the peer lists and rosters could be UTF-16. Now every typed file can.
- Found correct on a local archive: No bucket name appears in the peers' files or in any log. A key backup restores a working profile, and the files have mode 0600. The dashboard refuses a foreign `Host`.
- Found correct by reading only: `export` is confined by `os.Root`. Text output escapes control characters, invitation file names have only letters and digits, and the dashboard's scripts never use `innerHTML`.

## Input variants

165 variants of a founder list, a roster, an alert list, a profile, an invitation, `peer.toml` and a passphrase file (line endings,
encodings, separators, title rows, damage) gave one wrong result, the passphrase above. The other rejections were of invalid TOML, invalid
values, or files that lack required content.

## Small and large archive

Seconds, one run each: 12 local peers and the client on 8 cores, 64 groups, documents of a few bytes, and much other work on the machine.

| Command | 100 documents | 200,100 documents |
|---|---|---|
| `put`, `get`, `stat`, `history`, `rm` | 0.03 to 0.18 | 0.03 to 0.17 |
| `status`, `peers`, `groups`, `transfers`, `ls --stranded` | 0.06 to 0.08 | 0.06 to 0.08 |
| `ls b/few/`, which has 100 | 0.06 | 0.07 |
| `ls b/fe`, the same 100 | 0.06 | 0.97 |
| `ls`; `audit` | 0.08; 0.11 | 1.46; 1.08 |
| `doctor`; `inspect` | 0.03; 0.02 | 0.12; 0.21 |
| `import`; again; `export` | 0.85; 0.07; 0.10 | 6.8; 1.8; 12.3 |

The one cost that follows the archive instead of the result is a prefix that ends inside a segment. Names are encrypted by
segment, so only the client can match part of one. The command reference says to end a prefix with a slash.

## Following the guides after 0.1.0

A model that had read no code followed the guides on real processes: setting up, joining, leaving, a stolen laptop, a raid with salvage,
a lost administrator, a lost group, and the upgrade of an archive of 0.1.0 with 10 peers and 59 documents, all of which then verified.

| Finding | Cause | Decision |
|---|---|---|
| The last command that `dev` printed was denied. | `status` had come to need an administrator, and no test ran the printed text. | Tests now run it, and the researcher guide, in a shell. |
| After the upgrade, all 10 peers' logs had the address of a caller that ran 0.1.0. A system journal outlives `SAFE`. | One warning logged it, and any network error can contain addresses. | The peer's logger redacts them, except at the level `debug`. Removing the one attribute would have left the errors, and every later log call. It matches text, so it misses a host name without a dot. |
| A reader that 0.1.0 invited was not in `credentials`, so the stolen-laptop procedure had no ID to revoke. | That release recorded no invitation. | An upgrade step records the ID. Peers could report their callers, but each would then have to store who reads from it. |

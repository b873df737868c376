# Independent review of the interfaces

The review was made by a model that wrote none of the code. It read `client`, `gateway` with its subpackages, `sealing`, `filetree`, the Go code of
`dashboard`, `webserver`, `control`, `profile`, `roster`, `units`, `identity`, `admin` and `cli`, and the routing, handlers, conditions and
signature check of gofakes3 0.0.12.

## Faults found

Each was first suspected from reading, and each test was seen to fail without its fix. All but 4, 5 and the custom ETag of 9 were also
reproduced by hand with the binary.

| | Fault | Fix | Test |
|---|---|---|---|
| 1 | **Loss of keys and peers.** `init --dir ""`, as from an unset variable, checked one path for emptiness and cleaned up another: it deleted `ca.key`, `client.toml` and `peers/` in the working directory. `DIR/absent/..` did the same to DIR, and two concurrent calls deleted each other's files. | Refuse the empty path, check the directory that the files use, and reserve it with an exclusive `mkdir`. | `TestCreateArchiveKeepsArchiveThatThePathDenotesIndirectly`, `TestConcurrentCreateArchiveCallsLeaveOneArchive` |
| 2 | **Data loss.** A copy whose source is in the query, where the JavaScript SDK's presigner puts it, stored an empty object over the destination and answered 200. Object locks and tags there were ignored. | `x-amz-*` parameters count as headers. | `TestGatewayIgnoresNoPartOfARequest` |
| 3 | **Data loss.** DeleteObjects with a `VersionId` deleted the current version. | 501. | The same |
| 4 | **Data loss.** `revoke` took a holder for a client if the one directory that it had pulled lacked that peer, and skipped the check for objects. | For an unknown ID, ask the groups. | `TestRevokeRefusesHolderThatItsDirectoryLacks` |
| 5 | **Leak of names.** `import` wrote its list of paths to an unlinked file in `TMPDIR` in plaintext. | AES-GCM under a key in memory. | `TestPartitionedPathsWriteNoNameToTheTemporaryFile` |
| 6 | **Leak of keys.** `renew` replaced a symbolic link to a profile by a copy with its keys, and left the target with the old certificate. | Follow the link. | `TestRenewPathKeepsKeysAtTheTargetOfASymbolicLink` |
| 7 | `If-Range` was ignored, so a resumed download could join two versions. | The whole object, unless the ETag matches. | `TestGatewayIgnoresNoPartOfARequest` |
| 8 | A completion ignored `x-amz-mp-object-size`, and a `FULL_OBJECT` checksum whose type only the creation stated. | Verify both. | The same |
| 9 | Read conditions ignored an ETag's part count, and never matched a `CustomETag` that is not hexadecimal. | Compare the whole text. | `TestGatewayComparesWholeETags` |
| 10 | Of two overlapping attempts of one completion, the second got 404 although the object was stored. | One attempt at a time per upload. | `TestGatewayAnswersOverlappingAttemptsOfACompletionAlike` |
| 11 | Only the first value of a repeated header was stored. | Join the values. | `TestGatewayIgnoresNoPartOfARequest` |
| 12 | The copy source `bucket%2Fkey`, which many Go programs send, got 400. | Decode before the split. | The same |
| 13 | A listing of an absent bucket with `max-keys=0` got 200. | Confirm the bucket. | The same |
| 14 | A refused request whose body stalled kept its connection, without authentication. It was still open after 150 s. | A read timeout of 1 minute. | `TestServeClosesConnectionWhoseUnreadBodyStalls` |
| 15 | `get NAME /dev/stdout >> FILE` replaced FILE, and so discarded its other contents. | Write to stdout if it is that file. | `TestGetAppendsToTheFileThatIsItsStdout` |
| 16 | `--max-storage 0.5` became 0, which means no limit. | Refuse it. | `TestParseSize` |

Nine of the sixteen (2, 3 and 7 to 13) are in the layer around gofakes3, which mostly accepts a field and drops it. The allowlist of routes
guards paths and parameters, but not bodies or header values. The gateway now corrects nearly every handler of the library.

## Options that were rejected

- Fault 1: only refuse the empty path. That leaves the cause, a cleanup of files that the call did not create.
- Fault 2: also take a checksum from the query. SDKs presign that of an empty body, so their uploads would fail.
- Fault 4: refuse an unknown ID while any group lacks a majority. That would block the revocation of a seized client during an outage.
  The chosen fix delays it by the reply timeout in that case, unless `--force` is given.
- Fault 7: also accept a date in `If-Range`. Two versions can share a second.

## Found correct

By running against a local archive:

- 500 random listings, v1 and v2, of 208 keys with slashes, `+`, `%`, spaces and non-ASCII characters, with five delimiters, markers and pages of 1, 3 and 50, equal a model.
  Each of those keys also copies correctly.
- Ranges and suffixes on both sides of each 64 KiB chunk boundary; HEAD with a range; a key of 1,024 slashes; empty parts; `If-None-Match` on a copy and a completion.
- CR and LF in metadata and in `response-*` overrides add no header.
- No bucket name appears in the peers' files or in any log. A key backup restores a working profile, and the files have mode 0600. The dashboard refuses a foreign `Host`.

By reading only:

- Each version and each staged part has a fresh key, so no GCM nonce repeats. AES-SIV keys are separate by purpose, and the wrapped key binds the object ID and the header.
  The authenticated size detects truncation, and a resumed read refuses another version.
- SigV4 compares in constant time, covers the query and all `x-amz-*` headers, and checks skew and expiry. Nothing is stored before the body's last check.
- A write token resolves an attempt in doubt before it sends another. An abandoned write does not fail the rest of its batch.
- The token table, bucket cache, listing snapshots, staging area and spool are bounded.
- TLS verifies issuer, expiry, ID and role, without session resumption. A renewal keeps the subject and key.
- `export` is confined by `os.Root`. Text output escapes control characters, invitation file names have only letters and digits, and the dashboard's scripts never use `innerHTML`.
- `ReplaceFile` syncs the file, renames it and syncs the directory.

The sources of Tink, sio and age were not read.

## Fixed afterwards

- On a file system that ignores letter case, `export` wrote two names to one file and exited with 0. It now refuses the second. No such file system was available, so only the comparison is tested.
- `init`, `keys restore`, `join` and `invite` did not synchronize the parent of a directory that they created. `strace` shows that they now do.

## Left open

- `revoke` still cannot see a joiner whose objects are all in groups without a majority.
- `settings set` replaces both settings. A second machine that has not yet heard of a change can undo it; one machine is protected by its cache.
- A running gateway or dashboard does not load a renewed certificate. The operator guide says to restart it.
- A range beyond the end together with a failed `If-Match` gets 416, where RFC 9110 requires 412.

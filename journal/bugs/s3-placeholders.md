# Placeholders made rclone delete intact documents, and originals

- **Found by:** An independent tester of the S3 gateway, on real processes. Two more broke the first fix by `--modify-window`, by an SFTP source, and by `--update` of a document without `mtime`.
- **Symptom:** While a holder restarted, rclone deleted and overwrote its documents. `rclone copy --update` repaired no lost document, and `move --update` deleted its original. `If-None-Match` got 304 for a lost document.
- **Cause:** S3 cannot mark a key as unreadable. The listing gave all such documents one ETag, the date 1970 and a wrong size, and HEAD failed, which rclone takes for the time "now".
- **Fix:** The true date, a false ETag for each version, and HEAD 200 with `mtime` 3 s early, so that rclone compares digests. A known loss also changes the size. A 304 needs the holder.
- **Cost:** Beside an unreachable holder, tools that compare only size and date see no difference.
- **Test:** `TestRcloneFindsAndRepairsLostDocuments`, `TestAWSCLIKeepsOriginalsAndRepairsLostDocuments`, `TestRcloneMovesNoOriginalOntoAnUnreadableDocument`.

## Trials

rclone 1.73.3 and the aws CLI 2.36.47 ran against a real gateway and 7 peers, each command once, in its own bucket of 30 documents that rclone had stored.
The local files were the same unless the row says otherwise. "Restart": a holder was killed, and returned afterwards. "Lost": it was revoked.
The last column is the build `71a83a0`.

| Command | Restart | Lost | Lost, before |
|---|---|---|---|
| `check` | Reports it | Reports it | Reports it |
| `check --size-only` | **No difference** | Reports it | Reports it |
| `copy`, `copy --checksum`, `sync`, `move`, `move --modify-window 2s` | Stores again | Repairs | Repairs |
| `copy --update` | Stores again | Repairs | **No repair** |
| `move --update`, same or newer files | Stores again | Repairs | **Deletes the only copy** |
| `move --size-only` | **Deletes the original** | Repairs | Repairs |
| `move --update --use-server-modtime` | **Deletes the original** | **Deletes the only copy** | Repairs |
| `copy` or `move --ignore-existing` | No change | **No repair** | **No repair** |
| `copy --update` of older files, also with `--use-server-modtime` | No change | No change | Stores the older file with that flag |
| `sync`, `sync --inplace`, `move` from the archive | Fails, keeps both | Fails, keeps both | Fails, keeps both |
| `sync --backup-dir` to the archive | Fails, keeps both | Fails, keeps both | Not run |
| `sync --backup-dir` from the archive | Fails, and the file is in that directory | The same | Not run |
| `sync --max-age 1d --use-server-modtime` from the archive | Fails, keeps both | Fails, keeps both | **Deletes the only copy** |
| `dedupe --by-hash`, `delete --min-age 365d --use-server-modtime` | No change | No change | Deletes the records |
| `delete --min-age 365d` | No change | No change | No change |
| `aws s3 sync` to the archive | No change | Repairs | Repairs |
| `aws s3 sync --delete` from the archive | **No difference** | Fails, keeps both | Fails, keeps both |
| `aws s3 mv` to the archive | Stores again | Repairs | Repairs |
| `aws s3 mv` from the archive | Fails, keeps it | Fails, keeps it | Fails, keeps it |

With one group below its majority, and the gateway's `--timeout 2s`, all 33 commands failed and destroyed nothing. `aws s3 mv` moved the files of the other groups.

## What no placeholder can prevent

- **The date.** `move --update --use-server-modtime` keeps an original only if the document seems older than it, and `sync --max-age --use-server-modtime` only if it seems recent. The two builds above show each side. A document without `mtime` has [the same conflict](s3-false-age-deletes-last-copy.md) without that flag.
- **The size.** An unreachable holder looks like a dead one. With a false size, `aws s3 sync` would replace an intact document by an older file, as it does in the state "lost".
- **`--ignore-existing`** compares nothing. Only an omitted key would be repaired, and then `sync` from the archive would delete its original.

`TestKnownIssueUnreachableDocumentHasItsTrueSize` and `TestKnownIssueRcloneSkipsALostDocumentWithoutComparingIt` show these.

## Two further builds

Each command ran once on a directory of two documents, of which one had a killed holder that returned afterwards.

| Command | Present | Size plus one | The listing is refused |
|---|---|---|---|
| `rclone move --size-only` | **Deletes the original** | Stores again | Fails, keeps both |
| `aws s3 sync` to the archive | **No change, exit code 0** | Stores again | Fails |
| That, or `rclone copy --size-only`, of an older file of the same size | No change | **Overwrites the newer document** | Fails, keeps both |
| `cat` in `rclone mount`, after an `ls -l` and the holder's return | Right | **EIO** | Right |
| `bisync --conflict-resolve path2 --conflict-loser delete` of an edited file | **Deletes the edit** | **Deletes the edit** | Fails, keeps both |
| `rclone copy` to the archive | Stores again | Stores again | **No repair** |
| `rclone copy` or `aws s3 sync` from the archive | Gets the readable document | The same | **Gets nothing** |

The false size destroys intact documents. The refusal destroys nothing, but one absent holder ends the downloads and repairs of its whole directory:
if 1% of the holders are away, a directory with 500 holders can be listed under 1% of the time. A listing does not show the flags of its command, so it cannot be refused only for the unsafe ones.

Any value that makes `rclone move` store a document again is a change to `bisync`. With its defaults it then aborts and keeps both sides, possibly under the name of a conflict. `TestKnownIssueBisyncTakesAnUnreadableDocumentForChanged` has the flags above.
`rclone move --s3-no-head` stores the document again, like `move`.

# Attributes, spellings and repairs in a tree

## Where content types and metadata go

`export` and `import` are the documented way to move documents into a new archive, and they dropped content types, metadata and empty directories.

| Option | Result |
|---|---|
| Extended attributes | `user.mime_type` survived `cp -a`, but not `cp -r`, GNU `tar` with its defaults, or a zip file. FAT has none. Each of those losses is silent. |
| A sidecar beside each file | Survives all of them, but doubles the files of a tree that S3 tools uploaded, and needs an fsync each. Not built. |
| One file at the top of the tree | An import of a subdirectory does not see it, and an import must hold all of it in memory. Not built. |
| **One file in each directory** | Chosen. It is written only where a document has something that its file cannot hold. |

A listing has the documents of a directory in no order, so the export collects the lines in the encrypted bucket sort that the import already had, and writes each
attribute file once at the end. A killed export leaves files without lines; the next run adds them, because it also records the attributes of unchanged files.

The same file solves the modification times. The export reads each time back, and adds a line if the file system has refused or rounded it.
On exFAT, `1000.25` and a time with nanoseconds both came back exactly. A line has the MD5 of the contents, so that an edited file gets its own time, and keeps its type.

S3 checksums are not exported: current SDKs add one to every upload, so every such directory would get a file that says nothing about its documents.

The cost for plain trees was not measurable. With 30,000 files of 1 KiB on four shared cores, alternately, `import` took 3.52, 2.30 and 2.19 s before and 2.46, 2.29 and 2.03 s after.
`export` took 15.8, 8.9 and 9.4 s before, and 10.8, 8.4 and 8.3 s after.

## NFC and NFD

A copy through macOS can decompose the names of a tree, and a second import then stored each such file again.

| Option | Why not |
|---|---|
| Normalize every name | It changes the object IDs of existing documents, and S3 keys must stay as they are. |
| Look up the forms NFC and NFD of each name | It misses a stored name that mixes both, such as an NFD file in an NFC directory. |
| List the prefix, and refuse if the listing is incomplete | One unavailable group in 1,024 would stop every new file with an accent. |

The import lists the prefix once, and only if the tree has such a name. It refuses a file only if the group of its own, NFC or NFD spelling has not answered.
A mixed spelling in an unavailable group can therefore still get a second document, and so can two imports that run at the same time.

## Repairs

The guide's repair was a repeated `import`, which also published every document again that had been deleted on purpose. A deleted document has no record, and a lost one has,
so `--repair-only` stores a file only over a damaged record, under the precondition of that version.

An `unrecovered` record first counted as lost too, because the recovery has already needed `--accept-lost-writes`. That was wrong. In a test, two witnesses missed 20 deletes and then were the only survivors.
All 20 unrecovered records were deleted documents, `status` advised `--repair-only`, and that published them again. Such a record now needs `--force`.

## A name that ends in a slash

`put` appends the file's name, as `cp` does. It does not for `/dev/stdin` or `/dev/fd/63`, whose names are the same for every document.
The Go package and S3 keep taking a name literally: both document it, and have no file name to append.

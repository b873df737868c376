# Metadata from a spreadsheet, and commands on directories

**Problem.** Only S3 tools could set the metadata that the reading page searches, `ls` could not show one level, and deleting a directory took one process for each document.

## `import --metadata`

- The roster already read CSV as spreadsheets save it, so that reader moved to `textfile` and serves both. It now parses a candidate header from the rest of the text, not from one line, because a title may contain a line break.
- **A row without a file stops the import before any store.** A warning was the alternative. The file that the row meant would then be stored without its metadata, and a depositor cannot replace it.
- Keys become lower-case words joined by hyphens. Refusing `Date created` would reject most real sheets, and storing it would make the S3 gateway drop it, as no valid header name.
- Values stay text. A date or a number is never interpreted, so none can be misread.

Of 68 mechanical variants of a sample, 44 gave the same result, and 17 differed only by their changed cells or columns. Seven were refused with their cause:
colour codes, a NUL, a Markdown fence, a total row, a units row, and two files without rows.

## `rm --recursive`

There is no undo, so the command only counts until it gets `--yes`. A prompt was rejected, because it behaves differently in a script. PREFIX is a directory, so `letters/19` cannot take `letters/1921`.
Deleting while listing needs no memory, but would delete a part before it learns that a group is away. The command lists first, and deletes each listed version under a precondition.

# A salvaged chunk was never served, and `--save` passed it off as its document

- **Found by:** Independent testing of the administrator's commands.
- **Symptom:** A salvage after the end of a recovery brought back every chunk, and the document stayed lost. `recover-group --save` wrote 4 MiB from its middle under its name, and exited with 0.
- **Cause:** A finished recovery withholds each inherited version that turns up, because clients may have acted on its absence. `CopyKeptVersion` took a chunk, whose header has the name of its document, for that document.
- **Fix:** From format version 2 on, an intact withheld chunk is recorded if no other version of it is: it is visible only through a manifest, which lists its keyed hash. In every version, `--save` finds the recorded or kept manifest of a kept chunk, and joins the recorded and kept chunks that match it, or fails. The list marks chunks.
- **Cost:** A salvaged chunk of an ended document is an orphan, and needs `--discard-chunks`.
- **Test:** `TestLateSalvageMakesALargeDocumentReadable`, `TestSaveOfAKeptChunkWritesTheWholeDocument`

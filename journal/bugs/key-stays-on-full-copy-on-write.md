# A wiped key stayed on a full copy-on-write file system (narrowed)

- **Found by:** A reading of the documented limits.
- **Symptom:** On a full btrfs, with a label file that was copied or that an earlier release created, the wipe of one copy failed, and its key stayed in the label file.
- **Cause:** The key shares a block with the labels of other copies. Overwriting that block needs a new one, and deallocating it would destroy the other keys. Only an empty file can have copy-on-write disabled.
- **Fix:** The wipe releases parts of a [ballast file](full-disk-wipe-skips-backup.md) until its writes succeed, and then takes back what is left. The bytes are pseudorandom, so that neither compression nor a sparse copy removes them.
  [disk-faults.md](../disk-faults.md#full-copy-on-write-file-systems) had rejected such a file without a trial.
- **Cost:** That of the ballast.
- **Test:** `TestEachWipeErasesItsKeyFromACopiedStoreOnAFullFileSystem`.
- **Open:** The disk has been full since before the upgrade, a snapshot shares the ballast, or another program takes each released part. The other keys must be durable somewhere else before their block changes, and then no block can be had.
  Rewriting the block without that backup was the former behaviour, and a power failure then [destroyed 29 of 29 other keys](full-disk-wipe-skips-backup.md).
  The peer deallocates the copy's own pages, repeats the wipe, and is not safe meanwhile. `TestKnownIssueWipeWaitsOnAFullFileSystemWithoutBallast` shows it.
  On real processes, with the disk filled again before each of 28 deletes, every key was erased. With a program that also appended every 10 ms, ext4 still erased all, but btrfs with a copied label file only the first.
- **Not built:** Backups in metadata, such as extended attributes: a copy of the directory would silently drop those keys. A block for each key: it takes 32 times the space, and helps no existing store.

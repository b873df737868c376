# A wiped key can stay on a full copy-on-write file system (open)

**Found by** a reading of the documented limits.

**How it shows.** On a full btrfs, with a label file that was copied or is in a snapshot, the wipe of one copy fails. Its bytes are deallocated, but its key stays in the label file. The peer repeats the wipe, and is not safe meanwhile.

**Cause.** The key shares a block with the labels of other copies. Overwriting that block needs a new one, and deallocating it would destroy the other keys.

**Tried.** New label files have copy-on-write disabled, and a block without a live label is deallocated. [disk-faults.md](disk-faults.md#full-copy-on-write-file-systems) says why a reserve file does not work.
Only a block for each key would close the case, which needs a new label format with 32 times the space.

**Test.** `TestKnownIssueWipedKeyStaysOnAFullCopyOnWriteFileSystem`.

# A new witness had its snapshot in memory about seven times

- **Found by:** Heap profiles of the largest peers in a run on 12 machines.
- **Symptom:** Peers that had just got a replica had 102 to 166 MB resident, against at most 88 MB before the storm. In one profile 17 of 51 MB were clones of a snapshot of 8.7 MB.
- **Cause:** The receiver passed the snapshot's bytes through Raft, which clones the whole snapshot at each of three looks at its metadata. A checkpoint also kept the image of each replica until it had encoded the records of all.
- **Fix:** Raft gets only the metadata, and a checkpoint releases each image once it has its record. An installation allocates 2.0 instead of 5.0 times the snapshot, beside its chunks and the log's frame.
- **Cost:** None.
- **Test:** `TestInstallingASnapshotCopiesItOnlyIntoTheLogRecord`.

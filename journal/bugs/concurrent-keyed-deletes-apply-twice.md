# Two processes with one key deleted two versions

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** A keyed delete had failed about 4,096 writes earlier. Two processes repeated it while a third stored the name. Both deletes applied, and the second removed the new version.
- **Cause:** A check, and later an act. The leader [searches the key's request IDs](keyed-delete-applies-after-its-failure-is-discarded.md) in its applied state. That misses a success that is uncommitted or inherited from the previous term. It also skipped the search until it was discarding outcomes, which uncommitted entries could start.
- **Fix:** The leader always searches. It answers `overloaded`, which clients retry, while an unapplied entry may have another ID of the key.
- **Cost:** A new leader accepts keyed deletes only once it has applied the entries of earlier terms.
- **Test:** `TestConcurrentDeletesWithOneKeyApplyOnce`, with one case for each of the three gaps.

# The depositor of a collection could not repeat an import after `cp -r`, or beside an absent holder

- **Found by:** Independent testing of collections, and as an archivist.
- **Symptom:** The repeated `import` failed for each file with another modification time, and advised another name. It also failed for each decodable document on an absent holder.
- **Cause:** The deposit tag covered the metadata key `mtime`. `GetStripes` was denied to a depositor, which the client took for an unreachable holder.
- **Fix:** The tag omits `mtime`. The absent holder is not fixed.
- **Cost:** A repeated deposit succeeds without updating `mtime`. A tag that `ba9d0474` has written still needs the same time, and that release cannot repeat a new deposit that has one.
- **Test:** `TestDepositorRepeatsAnImportWithOtherTimes`, `TestKnownIssueDepositorCannotRepeatAnImportBesideAnAbsentHolder`.

## A failed attempt

The layout of a stripe would tell a depositor whom to raid, so the leader pinged the holders of the shards for it. Independent testing then zeroed the copies of 7 running holders,
and the repeated import reported 20 lost documents as stored. That is worse than a refusal, so the change was undone. A fix needs the leader to have each shard read.

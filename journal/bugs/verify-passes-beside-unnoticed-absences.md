# `verify --against` passes beside holders that died seconds ago (open)

- **Found by:** Independent testing of the comparisons.
- **Symptom:** Two or three of 12 peers were killed, and the comparison exited with 0. One more kill made 1 to 32 of 200 documents unreadable. With 25 s between the kills, none.
- **Cause:** It trusts `IsProtected` of a listing, and the group has not marked those holders yet. The holders that its own reads have missed are not counted.
- **Left to try:** Have the leader ping the holders of the shards before it answers for a document that the comparison had to decode.
- **Test:** None. On real processes the marks race with the command, so the failure is not certain enough for an expected one.

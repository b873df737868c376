# A removed witness kept its log beside broken links

- **Found by:** An independent tester of recent fixes, on real processes. 71a83a0 does the same.
- **Symptom:** Among seven peers, a witness in danger lacked its links to the leader and one follower. The group removed it after 3 s, but it became safe only after the heal.
- **Cause:** A replica deleted its log once a majority of the new voters told it that they had saved its removal. It reached two of four.
- **Fix:** Within a generation, half of four or six voters suffice. One answer already proves that the removal has committed; the others only keep the group able to elect without the removed voter.
  Every majority of the new voters includes one of that half, as it does of three among five, and the rest adopt its commit index. Three of four are also a majority of the former five.
  `spec/restart.pml` has no removal, so it does not check this. On real processes the witness is now safe after 4 s, in 6 of 6 runs.
- **Second fix:** An evacuating witness that reaches fewer than half asks those that it does reach to poll the others, and takes their count of the voters that have saved its removal. One link to a voter now suffices.
  It accepts that count only from a member of its own last configuration, and only while it evacuates, so that a seized peer cannot make a healthy replica delete its log. A voter of `ba9d0474` gives no count.
- **Cost:** If those two of four voters are lost for good just afterwards, the recovery has one survivor fewer.
- **Test:** `TestRemovedWitnessDeletesItsLogBesideTwoCutLinks`, `TestGroupOutlivesItsLeaderIfOnlyHalfHaveAppliedARemoval`, `TestRemovedWitnessDeletesItsLogBesideThreeCutLinks`, `TestRemovedWitnessKeepsItsLogWhileItsInformantReachesNoVoter`.

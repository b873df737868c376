# One broken link of a leader kept the log on a witness in danger

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** With five peers and three witnesses, the leader lacked a link to one of the two others. `danger --wait` on a follower failed after 120 s. A leader that reached no candidate replaced no dead witness either.
- **Cause:** Only the leader probes candidates, and after a failure it only repeated that.
- **Fix:** After three failed recruitments and 45 s, or 10 s beside an evacuating voter, it hands over to the next voter of the route, if a candidate that is not absent did not answer.
  The order of the route gives each voter a turn, whereas the longest log could alternate between two.
- **Cost:** While no voter reaches enough of the present candidates, the leader changes at that interval. That ends once they are absent. Each new leader waits another 30 s before it replaces a dead witness.
- **Also checked:** A simulated leader that reaches only its followers blocks no rotation, store or evacuation. Stores take about 7 s, and a successor of a witness a minute.
- **Test:** `TestLeaderThatReachesOnlyItsFollowersBlocksNothing`, `TestWitnessInDangerIsReplacedIfTheLeaderLacksALinkToACandidate`, `TestLostWitnessIsReplacedIfOnlyOneVoterReachesTheCandidates`, `TestLeaderWhoseCandidatesAreAbsentKeepsItsTerm`.

# While a rebuilt group was closed, no peer with its parity became safe

- **Found by:** Independent testing of the operator's tools.
- **Symptom:** After a raid beside one sleeping peer, `alert --wait` moved the documents of three peers, but 166 of their 178 parity objects stayed until the sleeper returned.
- **Cause:** A closed group called every obsolete, inherited row undecided, because a merged ledger might need it. That included the sender's copy after a committed handoff. A row of an unknown stripe could neither move nor be wiped.
- **Fix:** A row whose successor a handoff has verified is obsolete. Once no former witness is awaited, so is a row of an unknown stripe on an evacuating peer that has offered its copies.
- **A loss by the first fix:** It also wiped the fills of known stripes that the survivor had missed, before their holder could offer them. A tester lost 8 of 160 documents that way.
- **Cost:** A ledger that nobody expected, and that appears before the group opens, lacks the rows of the evacuated peers.
- **Open:** While a former witness is awaited, such rows stay: its ledger may decode the documents of the seized holders with them, and a handoff needs a record.
- **Test:** `TestPeersInDangerEmptyTheirDisksWhileTheGroupIsClosed`, `TestSleepersThatWakeInDangerKeepTheRowsThatTheSurvivorHasMissed`, `TestKnownIssueAwaitedWitnessKeepsParityOnPeersInDanger`.

# Danger waited for a slow receiver

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** `danger --wait` took 212 s, although three other receivers needed a second.
- **Cause:** A running handoff kept the deadline of its rotation. Advancing it passed in the simulator and changed nothing on real processes: the slow stream had made the holder drop its estimate, and no measurement ran in an evacuation, so no other receiver looked faster.
- **Fix:** An evacuation makes running handoffs due. It measures an unknown uplink if a stream waits for the network and needs over 20 s more.
- **Cost:** 3 s of padding in such an evacuation. A receiver is judged after 8 s.
- **Test:** `TestDangerLeavesASlowReceiverOfAPacedHandoff`, `TestDangerKeepsAFastReceiverOfAPacedHandoff`, `TestEvacuationMeasuresAnUnknownUplinkToJudgeItsReceiver`.

# Sequential stops could put more than three fair loads on the last peer

- **Found by:** `TestSequentialStopsDoNotCollectTheArchiveOnOnePeer`, once, on a loaded machine.
- **Symptom:** The last holder had 65 copies against a limit of 60.
- **Cause:** By reading: a stopping peer multiplied the leader's mean by its own count of eligible peers. If the leader knew of more absences, the product exceeded the number of objects. A stop now lasts long enough for that to happen.
- **Fix:** The hints carry the leader's count.
- **Cost:** One appended field.
- **Test:** `TestShutdownFairLoadIgnoresAbsencesThatOnlyTheLeaderKnows`.

# No leader was elected if the majority needed a slow disk

- **Found by:** An independent tester of progress, on real processes.
- **Symptom:** With an fsync of 6 s on one of two remaining voters, there was no leader for 170 s.
- **Cause:** A vote leaves only once it is durable, and a new term began every 3 to 5 s.
- **Fix:** A voter does not campaign while it writes its vote. After two terms without a leader, each further one doubles the election timeout, at most twice.
- **Cost:** After several failed terms, a lost candidate delays the next election by up to 20 s.
- **Test:** `TestMajorityWithSlowDisksElectsALeader`.

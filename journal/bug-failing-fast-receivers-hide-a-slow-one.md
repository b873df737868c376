# Failing receivers were chosen for ever beside a slow one that worked

- **Found by:** Further seeds of `TestLastingFaultSeeds` (8002009), in the simulator.
- **Symptom:** A holder sent 45 streams to two peers that failed each, and never one to the only working receiver. It broke P5.
- **Cause:** The document would have made that receiver late. The search for a faster peer then outranked the rule that a failed receiver goes last, and so did the order among peers that had declined.
- **Failed attempt (8d4ca2f):** Once a batch had backed off twice, a failed receiver followed every other. An independent tester showed that two ordinary outages of 25 s then sent 4 MB documents to a peer with 200 kbit/s, where they became overdue. That needs no faulty receiver, so the change was undone.
- **Not tried:** Counting only the streams that fail while the holder reaches its group.
- **Test:** `TestKnownIssueFailingFastReceiversHideASlowOne`.

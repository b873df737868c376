# A peer whose streams always failed declared no fault

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** It kept accepting documents that it could never pass on.
- **Cause:** No check covered data connections.
- **Fix:** It announces `failing_handoffs` once every stream has broken for 2 minutes, to three peers. Nothing counts while replies take over 1 s, and the fault expires after 90 s, so an overload cannot spread it.
- **Cost:** None known.
- **Test:** `TestPeerWhoseStreamsAlwaysFailAnnouncesAFault`.

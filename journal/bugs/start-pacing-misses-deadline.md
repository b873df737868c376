# Start pacing made a backlog late, and delayed danger

- **Found by:** A reading of the code, confirmed in the simulator.
- **Symptom:** With replies above 450 ms, an overdue load left after the grace period. An evacuation waited for up to 25 s.
- **Cause:** The pauses added up to 2 minutes, and a slow path counted as saturation.
- **Fix:** They add up to at most 45 s. Danger has none, and other evacuations count only latency beyond what they began with.
- **Cost:** A saturated archive sheds less load. That was not measured again on many machines.
- **Test:** `TestSlowPathDelaysNeitherABacklogNorAnEvacuation`.

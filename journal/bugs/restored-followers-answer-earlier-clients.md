# Restored followers answered the clients of an earlier release

- **Found by:** An independent tester of [the fix for restored witnesses](restored-witnesses-in-newer-route.md), on real processes.
- **Symptom:** A client of `71a83a0` got "not found" for an acknowledged document, from witnesses that knew a route which their logs lacked.
- **Cause:** Only the caller of a quorum read compared the reports with the route.
- **Fix:** A witness reports the position of a known route that it has not applied as a conflict, which every release respects.
- **Cost:** None for an upgraded caller, which applied that rule already.
- **Test:** `TestRestoredFollowerReportsAKnownRouteAsAConflict`.

# Slow uploads used all the pending transfers of a group

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** `danger` took 34 s and blamed the connection. In the simulator the copy stays for as long as the uploads last.
- **Cause:** Stores and handoffs shared one limit of 1,024, and a client decides how long a store lasts.
- **Fix:** The leader proposes stores up to 768, and anything but an evacuation or a rescue up to 896. It counts uncommitted entries too. A repeated store that is pending or has ended is exempt, so its outcome can be resolved. The log's rules are unchanged.
- **Cost:** A group runs a quarter fewer concurrent stores. A leader of an earlier release keeps no reserve.
- **Test:** `TestSlowUploadsLeavePendingTransfersForRotationAndEvacuation`.

# A pause hid an alert, its end, and the end of a danger

- **Found by:** Independent testing of volunteers' limits.
- **Symptom:** An alerted peer that restarted while a pause was due kept its documents and opened no socket. A pausing peer emptied and went silent before `alert --wait` had seen that, so the command failed after 30 minutes. A danger that was cleared during a pause stayed announced.
- **Cause:** Three places decided whether danger lifts a pause. The start read only the volunteer's own state, and the handoffs before a pause read nothing. None waited until others could know the result.
- **Fix:** One predicate serves the limits and those handoffs. It holds until an alerted peer is empty and has told an administrator so, or 5 minutes have passed, and for 10 s after a return to service. A process also starts if its saved directory shows an alert on it, or another state than "active".
- **Cost:** An alerted, empty peer gossips for up to 5 minutes into its pause, after each start. A wait that begins later still finds it silent.
- **Test:** `TestAlertedPeerEvacuatesAfterARestartDuringItsPause`, `TestPausingPeerReportsItsEmptyDiskToALateAlertWait`, `TestPausedPeerAnnouncesTheEndOfItsDanger`

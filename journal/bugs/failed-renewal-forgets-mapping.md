# A failed renewal left a port mapping on the router

- **Found by:** A reading of the code.
- **Symptom:** The port stayed open after the peer had stopped: for an hour, or for good on a router with only permanent leases.
- **Cause:** The peer forgot a mapping whose renewal or removal had failed.
- **Fix:** It keeps that mapping, asks for the same port next time, and otherwise repeats the removal at later checks and when it stops.
- **Cost:** Up to 8 s more at a stop beside a silent router.
- **Test:** `TestPeerRemovesAMappingWhoseRenewalFailed`.

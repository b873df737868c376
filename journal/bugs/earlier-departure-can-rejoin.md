# A peer that left under an earlier release can rejoin (open)

- **Found by:** A reading of the code.
- **Symptom:** Its restored backup becomes active, although clients treat that ID as retired for good.
- **Cause:** Such a departure has an ordinary revision, which that of any later start exceeds.
- **Attempt:** At `3d9ed64`, every upgraded peer raised such a record to one fixed revision, above that of any start. A process that received it about itself in its first 10 minutes left again. The restored backup then did leave.
- **How it failed:** A review found two worse faults, so it was reverted. No key protects that revision, so any peer could make each restarting one leave for good.
  And a peer that had already rejoined counted as left, with its documents, when a long-absent one returned with its old departure.
- **Why it stays open:** The record of an earlier release has nothing that another peer cannot produce, so a rule that obeys it also obeys a forgery. A process of that release also republishes its own record above any that it receives.
  A revocation is signed, and excludes both.
- **Cost:** None.
- **Test:** `TestKnownIssuePeerThatLeftUnderThePreviousReleaseRejoins`.

# `revoke` called an administrator "cut off" that kept its access

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** It happened during an upgrade, with three peers away. The profile deleted 17 of 20 documents, and `credentials` showed it as revoked. The other IDs of the command kept their access too.
- **Cause:** Earlier releases confirm a suspension and ignore it, and the command stopped after the suspension.
- **Fix:** If any peer may run an earlier release, the command exits with 4, says that the administrator keeps its access, and names `--force`. It always revokes the other IDs. `credentials` shows only revocations.
- **Rejected:** The first fix completed the revocation instead. That voided confirmed orders for good, without `--force`: a revoked writer regained its access.
- **No command can do both beside an earlier release:** An order that only the silent peers have becomes void. At `71a83a0`, one set, `revokedByAuthority`, both denies an administrator and voids each of its orders whose hash the
  revocation does not list. So whatever denies the administrator there also voids an order that the command cannot see, and its hash cannot be guessed. Nor can a later command uphold it: gossip brings the
  revocation to the silent peers as they return, and they then omit the order from every exchange and from their file. The only choice is between the two losses, and the administrator makes it.
- **Cost:** One status request for each peer if three are away. A thief keeps the access until the command is repeated with `--force`.
- **Test:** `TestRevokeOfAnAdministratorWaitsForOrdersBeyondASplit`, `TestRevokeBesideAnEarlierReleaseVoidsNoOrderWithoutForce`.
- **Regression:** Another tester showed that a bootstrap member that had never started counted as an earlier release, so a confirmed alert became void without `--force`. Such a record no longer counts: `TestUnstartedPeerIsNoEarlierRelease`.
- **Removed:** That message and its two tests went when `71a83a0` could no longer run beside later releases.

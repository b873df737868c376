# An earlier `alert --clear` cancelled a later alert

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** After a split healed, a clear order from a machine whose clock was ahead ended an alert that it had never seen.
- **Cause:** The order with the highest serial won, and the serial is the signer's wall clock.
- **Fix:** A clear order lists the digests of the alerts that its signer has seen, and ends only those. Its serial directly follows theirs, so earlier releases nearly always agree.
- **Rejected:** Only lowering the serial of the clear order. An alert and its clear on the side with the fast clock would still outrank the other side's alert.
- **Cost:** `--clear` first pulls the directory of up to 32 alerted peers. A clear on one side of a split does not end an alert of the other side.
- **Test:** `TestClearEndsOnlyTheAlertsThatItsSignerHasSeen`.

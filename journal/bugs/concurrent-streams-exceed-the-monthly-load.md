# Concurrent streams could exceed the load that monthly traffic permits

- **Found by:** `TestPeerHoldsOnlyWhatItsMonthlyTrafficCanRotate`, once, on an overloaded machine.
- **Symptom:** The peer held 64,035 bytes, with a limit of 60,000.
- **Cause:** By reading, since it did not repeat: an admitted stream lost its reservation at once, and its goroutine allocated the space later. An offer between the two counted neither. The quota refuses such an allocation, but the limit from the traffic does not.
- **Fix:** Those bytes count against that limit until they are allocated.
- **Cost:** None.
- **Test:** That one. It shows the race only by chance.

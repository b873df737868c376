# Half of the offers of a storm were declined

- **Found by:** The counts of handshakes among 12,000 peers.
- **Symptom:** A transfer took 1.9 offers when steady, and 2.7 while a storm moved its parity. Each was a handshake, and together they were a quarter of all.
- **Cause:** Every first offer asked for a receiver below 1.15 times the mean load. A row of parity hardly changes a load, and an evacuation raises all loads faster than its senders' samples follow.
- **Fix:** For objects of up to 64 KiB, both accept 1.5 times the mean, as a congested search does. Among 48 simulated peers, parity takes 1.00 offers instead of 1.39, and an evacuation 1.26 instead of 2.94.
  Without any limit, or for large objects too, an import to slow disks failed.
- **Cost:** Loads are less even until the next rotation.
- **Test:** `TestParityAndEvacuationsSpendNoOffersOnEvenLoads`.

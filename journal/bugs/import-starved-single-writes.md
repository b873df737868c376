# Single writes waited behind the parity of an import

- **Found by:** The benchmark on 24 emulated homes, where 4 of 202 writes succeeded directly after the load.
- **Symptom:** In the simulator, 6 of 10 overwrites were refused after 20 s, because parity had not protected them.
- **Cause:** A staged version and an imported document had the same admission, so they shared every queue:
  - the leader's four derivations, each of which had up to 16 MiB of the import;
  - the encoder's four slots;
  - the holder's slots and its one turn for all derivations, which has 8% of a loaded uplink and no burst.

  With those separated, 2 of 130 overwrites still failed. They needed a fill of the old version's stripe. It read six rows from the one peer that had them, for 14 s, and its output then left behind documents and bulk parity.
- **Fix:** A job for a staged store or a refused write is **awaited**. It has its own lane at the leader, and its own slots at the encoder and at each source, which paces its columns like a read.
  If three of its sources share a holder, it prefers distinct holders. On a limited uplink, the rows of an awaited fill leave first, one handoff at a time.
- **Cost:** An encoder can run eight derivations instead of four. An awaited fill may read members instead of rows, and then checks less of the stripe. Three messages have a further field, which a released peer ignores.
- **Test:** `TestWritesOvertakeTheParityOfAnImportOnHomeLinks`. All 130 overwrites succeed in each of three seeds, with a median of 5.1 to 5.6 s, and the slowest in 8.7 to 15.5 s. That one also waits for a fill. The simulator gives reads no burst.
- **On real processes:** `custody bench --links home --seed 1 --warmup 15s --duration 75s --writes 2`, one run each, with the archive on a tmpfs, on a 32-core machine whose load average from other work was 25 to 120.
  `bench` gives an operation 6 s, so the first two rows were built with the default timeout of 30 s, like the 4 of 202. So few writes cannot show 99.9%.

  | Homes; timeout | Late packets | Writes answered | Median; p99; longest | Longest hold |
  |---|---|---|---|---|
  | 24; 30 s | 0.45% | 158 of 158 | 4.4; 12.6; 19.4 s | 59.7 s |
  | 14, with 16 groups; 30 s | 0.17% | 163 of 163 | 6.0; 13.1; 27.4 s | 62.3 s |
  | The same; 6 s | 0.03% | 91 of 163 | 5.5; 13.1; 13.1 s | 68.0 s |

  Every read was answered. Two earlier runs, at load averages of 80 to 190, did not finish their load: its stores reached no witness majority.
- **Regression:** The first version could choose every live member of a stripe with deleted ones, and then nothing checked its rows. A mutation that escaped showed that. One member is now always decoded. The real runs preceded this change.
- **Not covered:** The chunks of a large document and the overwrites of an archive that is not finalized still get their stripes with the bulk work. A bulk writer's overwrites are staged, and so count as awaited.

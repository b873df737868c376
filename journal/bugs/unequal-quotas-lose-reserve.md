# With unequal quotas, stores used the room that an evacuation needs

- **Found by:** An independent tester of the promises, on real processes.
- **Symptom:** With two quotas of 12 MB and ten of 5 MB, stores filled 88% of the storage. A large peer in danger then kept 26 documents.
- **Cause:** Each receiver applied the limit of two thirds to its own quota. Rotation levels bytes, so it filled the small peers and kept making room on the large ones.
- **Tried:** An estimate from the last 16 answers to a peer's offers. Stores still filled 86 and 88%, because only the peers with room answer with their load.
- **Fix:** A peer keeps the latest load and storage of 16 different peers. It refuses a store if they and it together use over two thirds.
  The mean load by the leader's ledger must agree, so a delete or a join ends the refusal without a new sample. Stores then filled 74 to 76% in 3 runs, and the evacuation took under 2 s.
- **Second fix:** 60 simulated peers with quotas of 2 and 8 MB still filled 90%, and an evacuation of a sixth of them stalled. Letting full peers answer with their load gave 88%, and was dropped.
  A store is offered until some peer admits it, so the lowest estimate decides. An estimate in bytes depends on how many large quotas a sample has, so each rule now uses shares of storage. With 2 or 3 seeds each:

  | Change | Filled |
  |---|---|
  | A: Rotation prefers receivers below two thirds of their storage. Timeliness and the cap of three times the mean come first. | 87 to 88% |
  | B: A briefly emptied peer counts with its sample's used share, not with its mean bytes. | 84% |
  | A and B | 78% |
  | B and C: The ledger's mean load scales the sample only by how far it has fallen since. | 83% |
  | A, B and C | 73 to 74% |

  30 peers with 4 and 20 MB fill 70%, 12 with 5 and 12 MB 71%, and 18 with equal quotas 68 to 69%. A sixth of the peers could evacuate in each run.
- **Third fix:** Another tester filled 80% with 2 quotas of 30 MB and 24 of 4 MB, and a large peer in danger kept 22 documents. The cap of three times the mean outranks rule A there, so the small peers fill up, and only the large ones' samples limit stores.
  Those overweighted the large quotas, and had outdated loads of the full peers, which answered with an error. With 24 and 26 simulated peers, one seed each:

  | Change | Filled |
  |---|---|
  | D: A sample of 64 peers. | 74 to 76% |
  | E: A peer that refuses counts as full. | 76 to 78% |
  | F: The sample is weighted by the number of peers. | 78 to 80% |
  | G: Rule C applies only if the peer's own load has fallen too. | 79 to 80% |
  | D and E | 71 to 72% |
  | D, E, F and G | 71% |

  D and E are kept. A refusal may have other causes, so a full peer now answers a rotation's first offer with its load and `IsFull`. Eight distributions of 12 to 60 peers then filled 69 to 71%.
  Ranking the reserve above the cap was not built: it would put five times the mean on one peer. A departed large peer also stayed in each sample, which let stores fill 87%. Only eligible peers count now.
- **Fourth fix:** Real processes still filled 76 to 78%. Their names hash to uneven groups, unlike the simulator's, and under rule C each small group looked like a delete. G gave 73%, and a peer with 28% of the storage still kept documents.
  Rule C is gone. Before a peer refuses an offer only because of its sample, it asks the sampled peers again. The tester's three failing cases now fill 67%, and evacuate in under 2 s.
  Asking only after the refusal failed the first stores after a delete.
- **Fifth fix:** A further tester restarted the large peers, which then had no sample until their next handoffs, and admitted stores. A peer that uses over a tenth of its storage now first asks 16 random peers.
  The test of small groups then failed 2 of 8 seeds: stores filled 70 to 72.4%, and its evacuation of 28% of the storage needs at most 71.6%. From 55%, a peer therefore also refreshes its sample before it admits a store. 16 seeds then filled 69.7 to 71.1%.
- **Last case:** At 67%, with two large quotas and rotation paused, one large peer in danger kept 1 or 2 documents in 2 of 6 runs. In the one examined, its evacuation had filled every small peer, and the other large one witnessed that document's group.
  That is [the wait beside witnesses](evacuation-waits-beside-witnesses.md), and the group now releases that witness. With rotation, every run became safe within 20 s.
- **Cost:** Three appended fields. In an archive that is over 55% full, a peer that is offered stores sends up to 64 offers at once and then one a second, and delays its answer by up to 1 s. After many refused stores, it can therefore take a minute to notice a delete. Above two thirds, a rotation asks up to 12 peers before it chooses. The limit remains an estimate that lags an import: 100 simulated peers with 8 large quotas fill 73%. Peers and leaders of an earlier release do not contribute to it.
- **Test:** `TestStoresLeaveRoomForAnEvacuationWithUnequalQuotas`, `TestStoresLeaveRoomForAnEvacuationWithManyUnequalQuotas`, `TestStoresLeaveRoomForAnEvacuationBesideFewLargeQuotas`, `TestStorageOfADepartedPeerAdmitsNoStores`, `TestSmallGroupsAdmitNoStoresBeyondTheStorageLimit`, `TestDeleteAdmitsStoresToAFullArchiveWithoutRotation`, `TestRestartedPeerAdmitsNoStoresBeyondTheStorageLimit`, `TestGroupReleasesTheOnlyPeerWithSpaceForAnEvacuation`.

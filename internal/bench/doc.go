// Package bench loads an archive with generated objects, runs a verified
// workload during rotation, and reports throughput, cost and latency.
//
// A benchmark has four phases: load, run, verify and audit. Each can run alone and on
// many machines at once, where each machine handles one Shard and the Results
// are merged. A Scenario injects faults into a local archive during the run.
//
// # Figures
//
// docs/benchmark.md defines the main figures. The others are:
//
//   - The second "answered" share disregards refusals whose holder's machine refused the connection.
//   - The hold duration "at a sample" is exact, and at most one interval below the true maximum. A completed hold is rounded up.
//   - The fullest peer is the worst sample among the peers that are not evacuating.
//   - decoded_read and direct_read are the answered reads that needed parity, and the others.
//   - time_to_protection lasts from an overwrite's acknowledgement until its record is protected, for up to 64 at a time.
//     Its outcome_unknown counts those that are still unprotected at the end.
//   - usage_per_peer has a mean peer's messages, handshakes, failed dials and fsyncs. Message bytes exclude TLS framing and object bodies.
//
// The verify phase repeats a refused read at most twice, within 30 s. The first refusal still fails the run, except that
// --expect-faults accepts an unreachable holder. A wrong answer or a lost copy is never read again.
//
// # Home links
//
// Hosts use CUBIC and an MTU of 1,500, and all clients share one outbound-only home without a rate limit. The profile "mixed" gives 20%,
// 60% and 20% of the homes uplinks of 5, 20 and 100 Mbit/s. In "regions", the client is 40 and 150 ms from the other two regions.
// The defaults are 333 documents a peer for each minute of the epoch, one group for 6 peers, and two measured epochs.
//
//   - Goodput is measured for 10 s. Rotation is the bytes of the counted handoffs for each home.
//   - Uplink bytes include packet headers, acknowledgements and household traffic.
//   - read_first_byte ends at the first authenticated chunk.
//   - new_holder_read is a read of at most 8 KiB by a new client that is connected to the document's witnesses.
//   - one_off_get is "custody get" of at most 8 KiB until its first byte, with the cache of earlier commands.
//   - Round trips are the medians of those two and of plain_get over the mean round trip. Queues lengthen them, so count with --sizes 4k.
//   - hot_read has the reads of --hot-reads, which no other figure includes.
//   - A packet is late if a busy machine has delayed it by over 10 ms.
//
// # Scenarios
//
//   - storm_seconds lasts until the last disk is empty. storm_max_excess_seconds is the most by which one peer's evacuation exceeded
//     1.1 times its bytes over its goodput. read_not_evacuated has the reads of documents that no alerted peer held.
//   - read_after_heal has the reads that began within 30 s after a split. heal_read_p99_milliseconds includes those that waited for the heal.
//     Clients reach both sides, and split_overdue_with_their_majority_count must be 0.
//   - permanent-churn, raid, daily-cycle, night, parity-cost and lone-puts begin once every document is protected. The first four read uniformly.
//   - permanent-churn makes no writes, and raid spares each group's majority. Both prefer peers that hold documents, end by revoking them,
//     and wait for the rebuilds. Any other scenario fails if a document was rebuilt.
//   - daily-cycle and night also fail if a document is overdue on a peer that was never frozen.
//   - In sparse, peers dial again after 2 idle seconds. Its figures per transfer, except own_handshakes_per_transfer, include reads and periodic work.
//
// The state and result files are gzip-compressed JSON in format version 1. With --load groups, no shard may start its run before all have loaded.
package bench

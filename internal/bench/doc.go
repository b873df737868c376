// Package bench loads an archive with generated objects, runs a verified
// workload during rotation, and reports throughput, cost and latency.
//
// A benchmark has four phases: load, run, verify and audit. Each can run alone and on
// many machines at once, where each machine handles one Shard and the Results
// are merged. A Scenario injects faults into a local archive during the run.
package bench

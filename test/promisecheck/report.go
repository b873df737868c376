package main

import (
	"fmt"
	"io"
	"time"
)

const maxPrintedViolationCount = 5

// reportChecks prints the size of the record and the result of each check. It returns errViolation if one failed.
func reportChecks(history *record, output io.Writer) (err error) {
	printSummary(history, output)
	for _, current := range checks {
		violations := current.findViolations(history)
		if len(violations) == 0 {
			fmt.Fprintf(output, "ok    %s\n", current.name)
			continue
		}
		err = errViolation
		fmt.Fprintf(output, "FAIL  %s: %d violations\n", current.name, len(violations))
		for _, violation := range violations[:min(len(violations), maxPrintedViolationCount)] {
			fmt.Fprintf(output, "    %s\n", violation)
		}
	}
	return err
}

func printSummary(history *record, output io.Writer) {
	outcomeCounts, faultCounts := map[operationKind]map[outcome]int{}, map[string]int{}
	for _, call := range history.Operations {
		if outcomeCounts[call.Kind] == nil {
			outcomeCounts[call.Kind] = map[outcome]int{}
		}
		outcomeCounts[call.Kind][call.Outcome]++
	}
	faults := sortFaults(history)
	for _, entry := range faults {
		faultCounts[entry.Kind]++
	}
	var longestHoldDuration time.Duration
	for _, held := range listHoldDurations(history) {
		longestHoldDuration = max(longestHoldDuration, measureUndisturbedTime(held, faults))
	}
	fmt.Fprintf(output, "%d operations: %v\n", len(history.Operations), outcomeCounts)
	s3Counts, replayCount := map[outcome]int{}, 0
	for _, call := range history.S3Operations {
		if s3Counts[call.Outcome]++; call.IsReplayed {
			replayCount++
		}
	}
	fmt.Fprintf(output, "%d S3 calls: %v; %d applied writes were repeated after a restart of the gateway\n", len(history.S3Operations), s3Counts, replayCount)
	fmt.Fprintf(output, "%d faults: %v\n", len(faults), faultCounts)
	fmt.Fprintf(output, "%d epochs of static names, %d probes, %d evacuated disks, %d destroyed copies, %d orders\n",
		len(history.Events), len(history.Probes), len(history.Evacuations), len(history.LostCopies), len(history.Orders))
	fmt.Fprintf(output, "%d runs of recover-group, %d rebuilt groups, %d kept copies; group %d had %d superseded copies, survivor: %t\n",
		len(history.RecoveryRuns), len(findRebuiltGroups(history)), len(history.Discards), history.Loss.Group, history.Loss.SupersededCount, history.Loss.HasSurvivor)
	_, undoneNames := checkHistories(history)
	fmt.Fprintf(output, "known issue of --accept-lost-writes: %d names are served against a last delete or refusal, and %d deleted ones are refused\n",
		len(undoneNames), len(history.Loss.UnrecoveredNames))
	fmt.Fprintf(output, "%d damaged files, %d rescues; %d revoked peers, paused: %t, survivor: %t, %d rebuilt groups\n", len(history.Damages), len(history.Rescues),
		len(history.MassLoss.RevokedPeers), history.MassLoss.PausesPeers, history.MassLoss.HasSurvivor, len(history.MassLoss.RebuiltGroups))
	fmt.Fprintf(output, "longest hold duration without a fault: %.1f s of %s\n", longestHoldDuration.Seconds(), history.Epoch+rotationGracePeriod)
}

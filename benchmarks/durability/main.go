// Command durability prints the losses that the model of parity predicts for archives of several sizes.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"time"

	"custody/internal/parity/durability"
)

func main() {
	var model durability.Model
	flag.IntVar(&model.MinClassWidth, "class-width", 5, "smallest number of peers that a placement class prefers")
	flag.Float64Var(&model.FallbackShare, "fallback-share", 0.05, "share of the handoffs that ignore the class")
	flag.DurationVar(&model.RepairDelay, "repair-delay", 7*time.Minute, "mean time from a departure to the end of a due repair")
	flag.IntVar(&model.RepairThreshold, "repair-threshold", 3, "missing slots at which a repair is due")
	flag.DurationVar(&model.RebuildAfter, "rebuild-after", 24*time.Hour, "time after which one missing slot makes a repair due")
	churn := flag.Float64("churn", 0.05, "share of the peers that vanish in an hour")
	flag.Parse()

	fmt.Println("| Peers | Annual loss: 0.1% permanent | 1% | All | A sixth destroyed: full stripes | One slot missing | Two |")
	fmt.Println("|---|---|---|---|---|---|---|")
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []struct{ peerCount, witnessCount int }{{12, 5}, {20, 5}, {30, 5}, {50, 7}, {100, 7}, {1000, 7}, {12_000, 7}} {
		model.HolderCount = size.peerCount - size.witnessCount
		fmt.Printf("| %d |", size.peerCount)
		for _, permanentShare := range []float64{0.001, 0.01, 1} {
			model.DepartureRate = *churn * permanentShare
			fmt.Printf(" %.1e |", model.ComputeAnnualLoss())
		}
		// The larger an archive, the less the loss depends on which holders are destroyed.
		for missingCount := range 3 {
			fmt.Printf(" %.3f%% |", 100*model.EstimateMassLoss(1.0/6, missingCount, 1_000_000/size.peerCount, random))
		}
		fmt.Println()
	}
}

package cli

import (
	"github.com/spf13/cobra"

	"custody/internal/bench"
)

type benchMergeOptions struct {
	ranges               []string
	resultPath, plotPath string
}

func newBenchMergeCommand(app *application) *cobra.Command {
	var options benchMergeOptions
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the result files of several shards or phases into one report",
		Long: `Combine the files that 'bench --out' wrote into one report. The exit code is 1 if it has a violation.

Each --range adds the figures of the sampling intervals that overlap it. START and END are
times in RFC 3339 or seconds since 1970, or durations since the run began.`,
		Example: "  custody bench merge results/* --range steady=1m..11m --range storm=11m..12m --plot run.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(_ *cobra.Command, paths []string) error { return runBenchMerge(app, paths, &options) },
	}
	command.Flags().StringArrayVar(&options.ranges, "range", nil, "a part of the run, as `NAME=START..END`")
	command.Flags().StringVar(&options.resultPath, "out", "", "`file` for the merged result, which can be merged again")
	command.Flags().StringVar(&options.plotPath, "plot", "", "SVG `file` for the time series")
	return command
}

func runBenchMerge(app *application, paths []string, options *benchMergeOptions) error {
	result, err := bench.MergeFiles(paths)
	if err != nil {
		return err
	}
	for _, text := range options.ranges {
		if err := result.AddRange(text); err != nil {
			return newUsageError("%w", err)
		}
	}
	if options.resultPath != "" {
		if err := bench.WriteResult(options.resultPath, result); err != nil {
			return err
		}
	}
	return reportBenchResult(app, result, options.plotPath)
}

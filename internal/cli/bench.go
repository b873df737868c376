package cli

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"custody/internal/base/fsutil"
	"custody/internal/base/units"
	"custody/internal/bench"
	"custody/internal/bench/homenet"
	"custody/internal/bench/testbed"
)

const benchHelp = `Load generated objects, read and write them during rotation, check every answer, and print the figures.
The exit code is 1 if any object was lost, duplicated or overdue, or any answer was wrong.

Without --profile, bench starts a local archive and removes it afterwards. $CUSTODY_PROFILE is ignored,
because bench leaves its objects in the archive. The audit phase needs the administrator's profile.

On many machines, give each its --shard and the same --seed, --objects and --start. Rates are totals over all
shards. Phases may run as separate commands that share a --state file. 'bench merge' combines the --out files.

Scenarios inject faults into a local archive after the warm-up:
  storm            alerts a sixth of the peers, and times their evacuation
  evacuation       alerts one peer whose link is limited to --uplink
  churn            replaces --churn percent of the peers an hour for --duration, and times witness repair
  permanent-churn  the same with peers that never return, and counts the lost documents
  raid             destroys a sixth of the peers at once, and counts the lost documents
  daily-cycle      freezes a fifth of the peers at a time, each once in --duration
  night            freezes a third of the peers, one by one over --duration
  leader-kill      kills three leaders and freezes three, and times the outage of their groups
  split            separates the peers 60/40 for --duration, and times the cleanup after the heal
  stale-holder     overwrites the objects of a peer that is cut off for --duration, and times their wipe
  parity-cost      compares --duration with parity and as long without
  lone-puts        stores one document at a time for --duration, and times the wait for its protection
  sparse           gives 300 peers the batches and handshakes of 12,000 with real documents, and counts a transfer's costs

--links puts each peer behind its own emulated router, at packet level, on Linux. It changes the defaults to 24 peers
that each hand off 8.9 Mbit/s of lognormal documents at a 60 s epoch, and serve 0.25 reads a second:
  home       20 Mbit/s up, 100 Mbit/s down, a 250 ms queue, and round trips of 40 to 160 ms
  symmetric  the same, with 20 Mbit/s down
  mixed      home, with uplinks of 5, 20 and 100 Mbit/s, half the homes outbound-only, and 0.1% loss in a fifth
  regions    no rate limit, three regions 40, 90 and 150 ms apart, and 0.2% loss

Without it, cuts and limits pass through a proxy, which needs about 200 file descriptors for each of 100 peers.
On Linux, --packet-filter cuts with nft instead, in a network namespace that this prefix creates:
  ` + testbed.PacketFilterCommand

// localBenchFlags apply only to an archive that bench starts.
var localBenchFlags = append([]string{"peers", "absent", "groups", "witnesses", "epoch", "parity", "binary", "packet-filter", "dir", "scenario"}, homeNetworkFlags...)

type benchOptions struct {
	config   bench.Config
	archive  testbed.Config
	homes    homenet.Population
	phases   []string
	start    string
	uplink   units.Rate
	plotPath string
}

func newBenchCommand(app *application) *cobra.Command {
	options := benchOptions{uplink: 20e6 / 8}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure an archive under a verified workload",
		Long:  benchHelp,
		Example: `  custody bench --peers 100 --objects 1000000 --epoch 10s
  custody bench --peers 100 --objects 333300 --epoch 60s --scenario storm
  custody bench --profile admin.toml --seed 1 --objects 40000000 --shard 3/100 --phases load --state 3.state --out 3.load`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.completeConfig(app, command.Flags()); err != nil {
				return newUsageError("%w", err)
			}
			return runBench(command.Context(), app, &options)
		},
	}
	options.addFlags(command.Flags())
	command.AddCommand(newBenchMergeCommand(app))
	return command
}

func (o *benchOptions) addFlags(flags *pflag.FlagSet) {
	config := &o.config
	flags.SortFlags = false
	flags.IntVar(&o.archive.PeerCount, "peers", 20, "peer processes of the local archive")
	flags.IntVar(&config.AbsentPeerCount, "absent", 0, "further peers that join, and vanish a minute before the load")
	flags.IntVar(&o.archive.GroupCount, "groups", 64, "witness groups of the local archive")
	flags.IntVar(&o.archive.WitnessCount, "witnesses", 5, "witnesses per group of the local archive")
	addParityFlag(flags, &o.archive.Parity)
	flags.DurationVar(&o.archive.Epoch, "epoch", 10*time.Second, "epoch of the local archive")
	flags.StringVar(&o.archive.Directory, "dir", "", "empty `directory` in which to keep the local archive (default a temporary one)")
	flags.StringVar(&o.archive.Binary, "binary", "", "custody `executable` with the same wire version, which the peers run (default this one)")
	o.addLinkFlags(flags)

	flags.IntVar(&config.Dataset.ObjectCount, "objects", 100_000, "objects over all shards")
	flags.StringVar((*string)(&config.Dataset.Sizes), "sizes", string(bench.SizesSmall), "4k, or lognormal with a mean of 200 KB")
	flags.Uint64Var(&config.Dataset.Seed, "seed", 0, "determines names, sizes and contents (default random)")
	flags.StringVar((*string)(&config.LoadMode), "load", string(bench.LoadBulk), "bulk; put for one store per object; or groups, with which each of many shards loads whole groups")
	flags.Float64Var(&config.FragmentShare, "fragment", 0, "`share` of the objects, 0 to 1, to delete or overwrite after the load")
	flags.IntVar(&config.Concurrency, "concurrency", 128, "single operations in progress in the load and verify phases")

	flags.DurationVar(&config.Warmup, "warmup", 10*time.Second, "unmeasured start of the run")
	flags.DurationVar(&config.Duration, "duration", 0, "measured part of the run (default 30s, or what the scenario needs)")
	flags.DurationVar(&config.SamplingPeriod, "interval", 5*time.Second, "sampling period of the time series")
	flags.Float64Var(&config.ReadRate, "reads", 3000, "Zipf reads per second over all shards")
	flags.Float64Var(&config.WriteRate, "writes", 30, "Zipf overwrites per second over all shards")
	flags.BoolVar(&config.ReportsHolders, "print-holders", false, "print the holder of each overwrite once it is acknowledged")
	flags.Float64Var(&config.HotReadRate, "hot-reads", 0, "additional reads per second of one document of the mean size, by 64 clients")
	flags.Float64Var(&config.VerifyShare, "verify", 1, "`share` of the objects, 0 to 1, to read back; overwritten ones always are")
	flags.StringVar(&config.VerifyListPath, "verify-objects", "", "`file` with the IDs of further objects to read back")

	flags.StringVar((*string)(&config.Scenario), "scenario", "", "faults to inject; see above")
	flags.BoolVar(&o.archive.UsesPacketFilter, "packet-filter", false, "cut links by dropping packets; see above")
	flags.Float64Var(&config.ChurnRate, "churn", 50, "`percent` of the peers that vanish per hour in the churn scenarios")
	flags.Var(&o.uplink, "uplink", "link limit in the evacuation scenario")

	flags.TextVar(&config.Shard, "shard", bench.WholeArchive, "this machine's share, as `index/count`")
	flags.StringSliceVar(&o.phases, "phases", []string{"load", "run", "verify", "audit"}, "phases to run; protect, after load, waits for parity")
	flags.StringVar(&o.start, "start", "", "`time` at which the run phase begins, in RFC 3339 or seconds since 1970")
	flags.BoolVar(&config.ExpectsFaults, "expect-faults", false, "accept overdue objects during the run, and unreachable holders after it")
	flags.StringVar(&config.StatePath, "state", "", "`file` that carries the acknowledged writes from one phase to the next")
	flags.StringVar(&config.ResultPath, "out", "", "result `file` for 'bench merge'")
	flags.StringVar(&o.plotPath, "plot", "", "SVG `file` for the time series")
}

// completeConfig applies the defaults that depend on other flags, and validates the result.
func (o *benchOptions) completeConfig(app *application, flags *pflag.FlagSet) (err error) {
	config := &o.config
	config.UplinkRate, config.ReportProgress = int64(o.uplink), app.printNotice
	for _, phase := range o.phases {
		config.Phases = append(config.Phases, bench.Phase(phase))
	}
	if err := o.completeLinks(flags); err != nil {
		return err
	}
	if config.Scenario == bench.ScenarioSparse {
		o.applySparseDefaults(flags)
	}
	// The default depends on the epoch, which --links may have changed.
	if !flags.Changed("duration") && config.Duration == 0 {
		config.Duration = config.Scenario.GetDefaultDuration(o.archive.Epoch)
	}
	if config.AbsentPeerCount < 0 || config.AbsentPeerCount > 0 && flags.Changed("links") {
		return errors.New("--absent must not be negative, and cannot be combined with --links")
	}
	if o.start != "" {
		if config.Start, err = bench.ParseTime(o.start); err != nil {
			return err
		}
	}
	if !flags.Changed("seed") {
		if config.Shard.Count > 1 || flags.Changed("state") {
			return errors.New("--shard and --state need a --seed, so that all invocations generate the same objects")
		}
		config.Dataset.Seed = uint64(rand.Uint32())
	}
	for _, name := range localBenchFlags {
		if app.profilePath != "" && flags.Changed(name) {
			return errors.New("--" + name + " describes a local archive, and cannot be combined with --profile")
		}
	}
	if app.profilePath == "" && (config.Shard.Count > 1 || !slices.Contains(config.Phases, bench.PhaseLoad)) {
		return errors.New("--shard, and --phases without load, need the --profile of an existing archive")
	}
	return config.Validate()
}

// applySparseDefaults gives each peer the rates of a volunteer. A holder has batches of few of the groups, as in a large archive.
func (o *benchOptions) applySparseDefaults(flags *pflag.FlagSet) {
	setDefault(flags, "peers", &o.archive.PeerCount, 300)
	setDefault(flags, "groups", &o.archive.GroupCount, 128)
	setDefault(flags, "epoch", &o.archive.Epoch, 90*time.Second)
	o.applyVolunteerRates(flags)
	setDefault(flags, "writes", &o.config.WriteRate, 0)                     // In so short an epoch, each would need a stripe of its own.
	setDefault(flags, "interval", &o.config.SamplingPeriod, 15*time.Second) // Each sample costs every peer a request.
}

func runBench(ctx context.Context, app *application, options *benchOptions) error {
	ctx, cancel := app.applyTimeout(ctx, 0)
	defer cancel()
	result, err := options.runOnArchive(ctx, app.profilePath)
	if result == nil {
		return err
	}
	return errors.Join(err, reportBenchResult(app, result, options.plotPath))
}

func (o *benchOptions) runOnArchive(ctx context.Context, profilePath string) (result *bench.Result, err error) {
	if profilePath != "" {
		return bench.RunOnExistingArchive(ctx, profilePath, o.config)
	}
	if o.archive.Homes != nil {
		if err := homenet.EnterPrivateNamespace(); err != nil {
			return nil, err
		}
	}
	if o.archive.Binary == "" {
		if o.archive.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if o.archive.Directory == "" {
		if o.archive.Directory, err = os.MkdirTemp("", "custody-bench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(o.archive.Directory)
	}
	return bench.RunOnLocalArchive(ctx, o.archive, o.config)
}

// reportBenchResult prints the report, draws the plot unless plotPath is empty, and fails if there is a violation.
func reportBenchResult(app *application, result *bench.Result, plotPath string) (err error) {
	report := bench.NewReport(result)
	if app.isJSON {
		err = app.printObject(report)
	} else {
		err = report.WriteText(app.stdout)
	}
	if plotPath != "" {
		err = errors.Join(err, fsutil.ReplaceFile(plotPath, 0o644, func(file io.Writer) error { return bench.WritePlot(file, result) }))
	}
	if len(report.Violations) > 0 {
		return errors.Join(newExitError(exitFailure, errorViolation, "the figures do not count: %s", strings.Join(report.Violations, "; ")), err)
	}
	return err
}

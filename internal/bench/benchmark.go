package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/base/concurrency"
	"custody/internal/bench/testbed"
	"custody/internal/network/session"
	"custody/internal/network/transport"
	"custody/internal/operator/admin"
)

// operationTimeout is how long a read or write retries before it counts as refused.
const operationTimeout = 6 * time.Second

// absenceDuration is the time from the vanishing of the last absent peer to the first phase.
const absenceDuration = time.Minute

// benchmark is the state of one invocation.
type benchmark struct {
	Config
	client      *client.Client
	admin       *admin.Admin
	local       *testbed.Archive // Nil for an archive that the benchmark did not start.
	objectCount int              // Of this shard.
	oracle      *oracle

	profilePath, cacheDirectory string // Of clients.

	resultMutex sync.Mutex
	result      Result
}

// RunOnExistingArchive runs a valid configuration without a Scenario on the archive of a profile.
// After an error, the Result is nil or holds what was measured until then.
func RunOnExistingArchive(ctx context.Context, profilePath string, config Config) (*Result, error) {
	operator, err := profile.Load(profilePath)
	if err != nil {
		return nil, err
	}
	connection, err := admin.Open(ctx, operator, admin.Options{})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return (&benchmark{Config: config, admin: connection}).runPhases(ctx, profilePath, "")
}

// RunOnLocalArchive creates an archive, runs a valid configuration on it, and kills its peers.
// After an error, the Result is nil or holds what was measured until then.
func RunOnLocalArchive(ctx context.Context, archiveConfig testbed.Config, config Config) (result *Result, err error) {
	definition := scenarios[config.Scenario]
	archiveConfig.UsesProxy = definition.limitsLinks || definition.cutsLinks && !archiveConfig.UsesPacketFilter
	config.ExpectsFaults = config.ExpectsFaults || definition.expectsFaults
	archiveConfig.Environment = append(slices.Clip(archiveConfig.Environment), config.Scenario.getEmulation().FormatVariable())
	config.ReportProgress("starting %d peers in %s", archiveConfig.PeerCount, archiveConfig.Directory)
	archive, err := testbed.Create(ctx, archiveConfig)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, archive.Close()) }()
	startContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := archive.Start(startContext); err != nil {
		return nil, fmt.Errorf("start the local archive: %w", err)
	}
	if config.AbsentPeerCount > 0 {
		config.ReportProgress("letting %d peers join and vanish", config.AbsentPeerCount)
		if err := archive.AddAbsentPeers(ctx, config.AbsentPeerCount); err != nil {
			return nil, fmt.Errorf("add absent peers: %w", err)
		}
		if err := concurrency.SleepFor(ctx, absenceDuration); err != nil {
			return nil, err
		}
	}
	return (&benchmark{Config: config, admin: archive.Admin, local: archive}).runPhases(ctx, archive.GetClientProfilePath(), archive.GetCacheDirectory())
}

// runPhases gives the workload its own session, so that its backlog does not delay the measurements.
func (b *benchmark) runPhases(ctx context.Context, profilePath, cacheDirectory string) (*Result, error) {
	b.profilePath, b.cacheDirectory = profilePath, cacheDirectory
	workloadClient, closeClient, err := b.openClient(ctx)
	if err != nil {
		return nil, err
	}
	defer closeClient()
	b.client = workloadClient
	b.objectCount, b.oracle = b.Shard.countShare(b.Dataset.ObjectCount), newOracle()
	b.result = Result{Dataset: b.Dataset, ExpectsFaults: b.ExpectsFaults}
	if b.StatePath != "" && !b.hasPhase(PhaseLoad) {
		if b.oracle, err = loadOracle(b.StatePath, b.Dataset, b.Shard); err != nil {
			return nil, err
		}
	}
	runners := map[Phase]func(context.Context) error{
		PhaseLoad: b.loadObjects, PhaseProtect: b.waitForProtection, PhaseRun: b.runWorkload, PhaseVerify: b.readObjectsBack, PhaseAudit: b.auditArchive,
	}
	for _, phase := range AllPhases {
		if !b.hasPhase(phase) {
			continue
		}
		b.ReportProgress("%s phase", phase)
		b.result.addShard(phase, b.Shard)
		if err := errors.Join(runners[phase](ctx), b.saveState(phase), b.saveResult()); err != nil {
			return &b.result, fmt.Errorf("%s phase: %w", phase, err)
		}
	}
	return &b.result, nil
}

// openClient returns a client with its own connections.
func (b *benchmark) openClient(ctx context.Context) (opened *client.Client, closeClient func(), err error) {
	user, err := profile.Load(b.profilePath)
	if err != nil {
		return nil, nil, err
	}
	options := session.Options{CacheDirectory: b.cacheDirectory, Transport: transport.Options{ReusePeriod: b.Scenario.getEmulation().GetReusePeriod()}}
	connection, err := session.Open(ctx, &user.Membership, options)
	if err != nil {
		return nil, nil, err
	}
	if opened, err = client.NewFromSession(connection, user.SealingKey, client.Options{Timeout: operationTimeout}); err != nil {
		connection.Close()
		return nil, nil, err
	}
	return opened, func() {
		opened.Close()
		connection.Close()
	}, nil
}

func (b *benchmark) updateResult(update func(*Result)) {
	b.resultMutex.Lock()
	defer b.resultMutex.Unlock()
	update(&b.result)
}

func (b *benchmark) saveResult() (err error) {
	if b.ResultPath != "" {
		b.updateResult(func(result *Result) { err = WriteResult(b.ResultPath, result) })
	}
	return err
}

// saveState skips the phases that change no state, so that they can run beside one that does.
func (b *benchmark) saveState(phase Phase) error {
	if b.StatePath == "" || phase == PhaseProtect || phase == PhaseAudit {
		return nil
	}
	return b.oracle.saveState(b.StatePath, b.Dataset, b.Shard)
}

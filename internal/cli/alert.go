package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"custody/internal/network/fanout"
	"custody/internal/operator/admin"
	"custody/internal/operator/roster"
)

// alertNoticeInterval is the least time between two progress lines of alert --wait.
const alertNoticeInterval = 5 * time.Second

type alertOptions struct {
	peerListPath, domain  string
	isClearing, isWaiting bool
}

type alertReport struct {
	PeerCount int  `json:"peer_count"`
	IsCleared bool `json:"is_cleared"`
	admin.AlertResult
	Evacuation *admin.Evacuation `json:"evacuation,omitempty"`
}

func newAlertCommand(app *application) *cobra.Command {
	var options alertOptions
	command := &cobra.Command{
		Use:   "alert (--peers FILE | --domain NAME) [--clear | --wait]",
		Short: "Put peers in danger, so that they hand off everything at once",
		Long: `Put peers in danger, so that they hand off their objects and witness replicas at once and accept no more.

Each line of FILE starts with a peer's ID or its host:port. An alert on a domain also covers peers that join
it later. Only 'custody alert --clear' ends an alert. With --wait the exit code is 0 once every alerted
peer has reported an empty disk, and 4 after --timeout (default 30m), or if a peer cannot be checked because it
is revoked or its domain has expired. Without --wait it is 4 if an alerted peer has not confirmed the alert.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.peerListPath, "peers", "", "`file` with one peer a line")
	flags.StringVar(&options.domain, "domain", "", "failure domain `name`")
	flags.BoolVar(&options.isClearing, "clear", false, "end the alerts on these peers")
	flags.BoolVar(&options.isWaiting, "wait", false, "wait until the peers are empty")
	command.MarkFlagsOneRequired("peers", "domain")
	command.MarkFlagsMutuallyExclusive("clear", "wait")
	return app.setAdminAction(command, defaultEvacuationTimeout, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		return runAlert(ctx, app, archive, &options)
	})
}

func runAlert(ctx context.Context, app *application, archive *admin.Admin, options *alertOptions) error {
	scope, err := options.resolveScope(app, archive)
	if err != nil {
		return err
	}
	deliverOrder, summary := archive.RaiseAlert, "Alerted %s."
	if options.isClearing {
		deliverOrder, summary = archive.ClearAlert, "Cleared the alert on %s."
	}
	result, err := deliverOrder(ctx, scope)
	if err != nil {
		return explainOrderError(err)
	}
	for _, peer := range result.UnreachablePeers {
		if _, isUnreached := slices.BinarySearch(result.UnreachedPeers, peer); !isUnreached {
			app.printNotice("Peer %s did not confirm: it is unreachable, or cannot write to its disk. It gets the order when it next reaches any other peer.", peer)
		}
	}
	if count := len(result.UnreachedPeers); count > 0 {
		app.printNotice("The command did not reach %s, because %v. The order also spreads by gossip.", formatPeerCount(count), fanout.ErrNotReached)
	}
	report := alertReport{PeerCount: len(result.Peers), IsCleared: options.isClearing, AlertResult: result}
	if options.isWaiting {
		scope.Peers = append(scope.Peers, result.Peers...) // An alerted peer stays in scope if it changes its domain.
		return waitForAlertedPeers(ctx, app, archive, scope, report)
	}
	// A peer that lacks the clearing only stays empty for longer.
	if err := app.printResult(report, summary, formatPeerCount(report.PeerCount)); err != nil || options.isClearing {
		return err
	}
	if result.MayLackExpiredHolders {
		return newExitError(exitRefused, errorIncomplete, "the alert is in force, but a group that is recovering or has no majority "+
			"may have documents on long-absent peers of the domain: repeat the command when 'custody groups' shows none")
	}
	if len(result.UnreachablePeers) == 0 {
		return nil
	}
	return newExitError(exitRefused, errorIncomplete, "the alert is in force, but %s did not confirm it, and may not be evacuating", formatPeerCount(len(result.UnreachablePeers)))
}

func formatPeerCount(count int) string { return english.Plural(count, "peer", "") }

func (o *alertOptions) resolveScope(app *application, archive *admin.Admin) (scope admin.AlertScope, err error) {
	if scope.Domain, err = roster.ParseDomain(o.domain); err != nil {
		return scope, newUsageError("--domain: %w", err)
	}
	if o.peerListPath == "" {
		return scope, nil
	}
	references, err := parseListFile(app, o.peerListPath, roster.ParsePeerReferences)
	if err == nil {
		scope.Peers, err = archive.ResolvePeers(references)
	}
	return scope, err
}

func waitForAlertedPeers(ctx context.Context, app *application, archive *admin.Admin, scope admin.AlertScope, report alertReport) error {
	var noticeTime time.Time
	progress, err := archive.WaitUntilEmpty(ctx, scope, func(progress admin.Evacuation) {
		if len(progress.RemainingPeers) > 0 && time.Since(noticeTime) >= alertNoticeInterval {
			noticeTime = time.Now()
			app.printNotice("Waiting for %d of %d peers: %d copies and %d witness replicas remain, and %d peers are unreachable.",
				len(progress.RemainingPeers), len(progress.Peers), progress.CopyCount, progress.ReplicaCount, progress.UnreachablePeerCount)
		} else if progress.UncheckedGroupCount > 0 && time.Since(noticeTime) >= alertNoticeInterval {
			noticeTime = time.Now()
			app.printNotice("Every known peer is empty. Waiting for %d groups, which may have documents on further peers of the domain.", progress.UncheckedGroupCount)
		}
	})
	report.Evacuation, report.Peers, report.PeerCount = &progress, progress.Peers, len(progress.Peers)
	emptyCount := report.PeerCount - len(progress.RemainingPeers)
	printError := app.printResult(report, "Alerted %s; %d empty.", formatPeerCount(report.PeerCount), emptyCount)
	switch {
	case errors.Is(err, admin.ErrUnchecked):
		return newExitError(exitRefused, errorIncomplete, "%w", err)
	case !errors.Is(err, context.DeadlineExceeded), len(progress.RemainingPeers)+progress.UncheckedGroupCount == 0:
		return errors.Join(err, printError)
	case len(progress.RemainingPeers) == 0:
		return newExitError(exitRefused, errorTimeout, "%d groups are recovering or have no majority, and may have documents on further peers of the domain: "+
			"the alert stays in force, and 'custody groups' shows them", progress.UncheckedGroupCount)
	}
	return newExitError(exitRefused, errorTimeout, "%d peers have not reported an empty disk, and have at least %d copies: "+
		"the alert stays in force, and 'custody peers' shows them", len(progress.RemainingPeers), progress.CopyCount)
}

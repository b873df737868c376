package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
)

const errorTooFewUpgraded errorCode = "too_few_upgraded"

func newUpgradeCommand(app *application) *cobra.Command {
	finalizeCommand := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the archive to the format version of this release, which cannot be undone",
		Long: `List the peers that are not upgraded, raise the archive to the format version of this release, and wait until
every group has it. This cannot be undone: an earlier release then refuses to start on the disk of a witness.

The command does not wait for late volunteers. Their peers serve and hand on what they hold, lose their witness
replicas, and get nothing new until they are upgraded. It refuses if the upgraded peers are too few to take over.
Repeating it is safe. With the CA key, it also signs the key check into the peers' certificates that lack it.

From then on, parity protects the documents unless that setting is off; the command warns if it cannot fit.
Groups of five witnesses grow to seven while the archive has 40 dialable peers.`,
		Args: cobra.NoArgs,
	}
	isDryRun := finalizeCommand.Flags().Bool("dry-run", false, "list the peers that are not upgraded, check that the others suffice, and change nothing")
	keepsWitnessCount := finalizeCommand.Flags().Bool("keep-witness-count", false, "keep five witnesses in each group, however many peers there are")
	var issuerOptions issuerFlags
	issuerOptions.addFlags(finalizeCommand)
	app.setAdminAction(finalizeCommand, defaultEvacuationTimeout, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		upgrade, err := archive.PlanUpgrade(ctx)
		if err != nil {
			return err
		}
		upgrade.IsDryRun, upgrade.KeepsWitnessCount = *isDryRun, *keepsWitnessCount
		if !upgrade.IsDryRun && upgrade.CheckFeasibility() == nil && archive.HasPeerWithoutKeyCheck(ctx, upgrade) {
			// A refusal would withhold parity, and would stop no wrong key.
			if err := app.signKeyCheck(ctx, archive, &issuerOptions); err != nil {
				app.printNotice("warning: some peers have no signed key check, so a profile with a wrong sealing key can pass: %v", err)
			}
		}
		return app.finalizeUpgrade(ctx, archive, upgrade)
	})
	command := &cobra.Command{Use: "upgrade", Short: "Finish the upgrade of the archive to this release"}
	command.AddCommand(finalizeCommand)
	return command
}

// signKeyCheck renews the peers' certificates, and keeps their expiry. A signed key is final, so unlike renew it signs none beside a name under another key.
func (a *application) signKeyCheck(ctx context.Context, archive *admin.Admin, flags *issuerFlags) error {
	issuer, operator, err := flags.loadIssuer(a)
	if err != nil {
		return err
	}
	verifyContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	unconfirmed := *operator
	unconfirmed.LacksKeyCheck = true // The comment of a profile is no evidence.
	if err := archive.GetSession().VerifyProfile(verifyContext, &unconfirmed); err != nil {
		return err
	}
	issuer.ConfirmKeys()
	issuer.Lifetime, issuer.KeepsLaterExpiry = 0, true
	_, failures, err := archive.RenewPeers(ctx, issuer)
	if err == nil && len(failures) > 0 {
		err = fmt.Errorf("%d peers keep their certificate: run 'custody renew' when they are back", len(failures))
	}
	return err
}

func (a *application) finalizeUpgrade(ctx context.Context, archive *admin.Admin, upgrade *admin.Upgrade) error {
	for _, peer := range upgrade.OutdatedPeers {
		a.printNotice("not upgraded: peer %s at %s is %s, runs %s, and has %d documents and %d witness replicas",
			peer.ID, peer.Address, string(peer.State), peer.SoftwareVersion, peer.ObjectCount, peer.ReplicaCount)
	}
	for _, shortage := range upgrade.ParityShortages {
		a.printNotice("warning: parity starts with this upgrade and does not fit: %s. Add peers, or run 'custody settings set parity=off'", shortage)
	}
	if err := upgrade.CheckFeasibility(); err != nil {
		return errors.Join(a.printUpgrade(upgrade, "The archive is unchanged."),
			newExitError(exitRefused, errorTooFewUpgraded, "%w. Upgrade more peers, and repeat the command", err))
	}
	if upgrade.IsDryRun && upgrade.PendingGroupCount == 0 {
		return a.printUpgrade(upgrade, fmt.Sprintf("Every group has format version %d already.", upgrade.FormatVersion))
	}
	if upgrade.IsDryRun {
		return a.printUpgrade(upgrade, fmt.Sprintf("%d groups would rise to format version %d.", upgrade.PendingGroupCount, upgrade.FormatVersion))
	}
	if err := archive.PublishUpgrade(ctx, upgrade); err != nil {
		return explainOrderError(err)
	}
	err := archive.WaitForUpgrade(ctx, upgrade, func() { a.printNotice("%d groups remain", upgrade.PendingGroupCount) })
	if errors.Is(err, context.DeadlineExceeded) {
		return newExitError(exitRefused, errorIncomplete, "the order is in force, but %d groups have not confirmed format version %d: "+
			"each needs a majority, and successors for its outdated or unreachable witnesses. See 'custody groups', and repeat the command", upgrade.PendingGroupCount, upgrade.FormatVersion)
	}
	if err != nil {
		return err
	}
	return a.printUpgrade(upgrade, fmt.Sprintf("Every group has format version %d.", upgrade.FormatVersion))
}

func (a *application) printUpgrade(upgrade *admin.Upgrade, outcome string) error {
	return a.printResult(upgrade, "%s %d dialable peers are ready, and %d peers are not upgraded.", outcome, upgrade.ReadyPeerCount, len(upgrade.OutdatedPeers))
}

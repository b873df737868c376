package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/base/health"
	"custody/internal/peer/volunteer"
	"custody/internal/protocol"
)

const defaultDoctorTimeout = 15 * time.Second

type doctorReport struct {
	Verdict health.Verdict  `json:"verdict"`
	ID      protocol.PeerID `json:"id"`
	Address string          `json:"address,omitempty"`
	diskReport
	Checks []volunteer.Check `json:"checks"`
}

func newDoctorCommand(app *application) *cobra.Command {
	var directory dataDirectoryFlag
	var clearsDamage bool
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check the network, the disk, the clock and the certificate",
		Long:  "Check the network, the disk, the clock and the certificate, and show what the peer holds.\nExits 1 if a check fails.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if clearsDamage {
				return runClearDamage(command.Context(), app, &directory)
			}
			return runDoctor(command.Context(), app, &directory)
		},
	}
	directory.addFlag(command)
	command.Flags().BoolVar(&clearsDamage, "clear-damage", false, "instead of checking, let a peer whose disk has damaged documents accept again")
	return command
}

func runClearDamage(ctx context.Context, app *application, flag *dataDirectoryFlag) error {
	directory, err := flag.openDirectory()
	if err != nil {
		return err
	}
	ctx, cancel := app.applyTimeout(ctx, defaultDoctorTimeout)
	defer cancel()
	progress, err := volunteer.ClearDamage(ctx, directory)
	if err != nil {
		return err
	}
	if progress.State == protocol.PeerDanger {
		app.printNotice("The peer is in danger, because you reported that or its state file was damaged. 'custody danger --clear' ends that.")
	}
	return app.printResult(newDiskReport(progress), "The damage is cleared. It no longer keeps this peer from accepting documents; new damage will.")
}

func runDoctor(ctx context.Context, app *application, flag *dataDirectoryFlag) error {
	directory, err := flag.openDirectory()
	if err != nil {
		return err
	}
	ctx, cancel := app.applyTimeout(ctx, defaultDoctorTimeout)
	defer cancel()
	diagnosis, err := volunteer.Diagnose(ctx, directory, volunteer.ReadEveryCopy)
	if err != nil {
		return err
	}
	report := doctorReport{diagnosis.GetVerdict(), directory.Identity.ID, diagnosis.Address, newDiskReport(diagnosis.Progress), diagnosis.Checks}
	if err := app.printVerdict(report.Verdict); err != nil {
		return err
	}
	if err := app.printResult(report, "Peer %s holds %s.\n", report.ID, volunteer.DescribeContents(diagnosis.Progress)); err != nil {
		return err
	}
	if !app.isJSON {
		if err := printList(app, diagnosis.Checks); err != nil {
			return err
		}
	}
	for _, check := range diagnosis.Checks {
		if check.Verdict == health.LevelFailed {
			return newExitError(exitFailure, errorCheckFailed, "the %s check failed", check.Name)
		}
	}
	return nil
}

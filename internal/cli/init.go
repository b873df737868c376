package cli

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"custody/internal/operator/admin"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
)

type operatorFiles struct {
	AdminProfile  string `json:"admin_profile"`
	ClientProfile string `json:"client_profile"`
	AuthorityKey  string `json:"ca_key"`
}

func newOperatorFiles(layout admin.Layout, authorityPath string) operatorFiles {
	return operatorFiles{layout.GetAdminProfilePath(), layout.GetClientProfilePath(), cmp.Or(authorityPath, layout.GetAuthorityPath())}
}

func addAuthorityOutputFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "ca-key", "", "`file` to create for the CA key, preferably on a removable disk (default: ca.key in DIR)")
}

type initReport struct {
	operatorFiles
	Bundle     string            `json:"bundle,omitempty"`
	PeerCount  int               `json:"peer_count"`
	GroupCount int               `json:"group_count"`
	Peers      []protocol.PeerID `json:"peers" table:"-"` // Element N belongs to peers/N.
}

func newInitCommand(app *application) *cobra.Command {
	var spec admin.ArchiveSpec
	var archiveDirectory, peerListPath string
	command := &cobra.Command{
		Use:   "init --dir DIR --peers FILE",
		Short: "Create an archive: keys, profiles and the bootstrap peers' data directories",
		Long: `Create an archive in DIR, which must be absent or empty.

FILE has one bootstrap peer a line: "host:port [failure_domain]". The default domain is the host. Blank
lines and comments, which start with #, are ignored. An archive needs at least --witnesses + 2 peers.

DIR receives admin.toml, client.toml (a writer), ca.key, credentials.jsonl, and the data directory peers/N
of the Nth peer, from 0. With --no-peer-directories it receives founders.bundle and founders.keys/HOST
instead of peers, for 'custody host'.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if spec.BootstrapMembers, err = parseListFile(app, peerListPath, roster.ParseBootstrapMembers); err != nil {
				return err
			}
			layout := admin.Layout(archiveDirectory)
			ids, err := admin.CreateArchive(command.Context(), layout, spec)
			if err != nil {
				return err
			}
			report := initReport{operatorFiles: newOperatorFiles(layout, spec.AuthorityPath), PeerCount: len(ids), GroupCount: spec.GroupCount, Peers: ids}
			if spec.WritesBundle {
				report.Bundle = layout.GetBundlePath()
			}
			return app.printObject(report)
		},
	}
	flags := command.Flags()
	flags.StringVar(&archiveDirectory, "dir", "", "`directory` of the new archive")
	flags.StringVar(&peerListPath, "peers", "", "`file` with the bootstrap peers")
	flags.BoolVar(&spec.WritesBundle, "no-peer-directories", false, "write one bundle from which 'custody host' creates each machine's data directories")
	addAuthorityOutputFlag(command, &spec.AuthorityPath)
	addArchiveFlags(command, &spec, admin.DefaultEpoch, admin.DefaultGroupCount)
	requireFlags(command, "dir", "peers")
	return command
}

func addParityFlag(flags *pflag.FlagSet, parity *admin.Parity) {
	*parity = admin.ParityOn
	flags.Var(parity, "parity", "protect documents against the loss of their holders, for 2 to 4 times the storage")
}

func addArchiveFlags(command *cobra.Command, spec *admin.ArchiveSpec, defaultEpoch time.Duration, defaultGroupCount int) {
	flags := command.Flags()
	flags.DurationVar(&spec.Epoch, "epoch", defaultEpoch, "time after which an object changes holder")
	flags.IntVar(&spec.GroupCount, "groups", defaultGroupCount, "number of witness groups, which is permanent")
	flags.IntVar(&spec.WitnessCount, "witnesses", 0, "fixed number of witnesses in each group: 3, 5 or 7 (default 5, and 7 from 40 dialable peers on)")
	addParityFlag(flags, &spec.Parity)
	command.PreRunE = func(*cobra.Command, []string) error {
		// admin.ArchiveSpec would take a zero for its default.
		if spec.Epoch == 0 || spec.GroupCount == 0 || spec.WitnessCount == 0 && flags.Changed("witnesses") {
			witnessCount := spec.WitnessCount
			if !flags.Changed("witnesses") {
				witnessCount = admin.DefaultWitnessCount
			}
			return newUsageError("--epoch is %s, --groups is %d and --witnesses is %d, expected none to be zero", spec.Epoch, spec.GroupCount, witnessCount)
		}
		return nil
	}
}

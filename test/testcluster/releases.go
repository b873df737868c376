package testcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// UseBinary makes the next starts of peers run another executable, or the one under test if binaryPath is empty.
func UseBinary(binaryPath string, peers ...*Peer) {
	for _, peer := range peers {
		peer.CommandPrefix = nil
		if binaryPath != "" {
			peer.CommandPrefix = []string{"sh", "-c", `shift; exec "$0" "$@"`, binaryPath}
		}
	}
}

// createArchiveWith is admin.CreateArchive by the init command of another executable.
func createArchiveWith(ctx context.Context, binaryPath string, layout admin.Layout, spec admin.ArchiveSpec) (ids []protocol.PeerID, err error) {
	var roster strings.Builder
	for _, member := range spec.BootstrapMembers {
		fmt.Fprintln(&roster, member.Address, member.Domain)
	}
	rosterPath := filepath.Join(filepath.Dir(string(layout)), "peers.txt")
	if err := os.WriteFile(rosterPath, []byte(roster.String()), 0o600); err != nil {
		return nil, err
	}
	output, err := exec.CommandContext(ctx, binaryPath, "init", "--dir", string(layout), "--peers", rosterPath,
		"--epoch", spec.Epoch.String(), "--groups", fmt.Sprint(spec.GroupCount), "--witnesses", fmt.Sprint(spec.WitnessCount)).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s init: %w: %s", binaryPath, err, output)
	}
	for index := range spec.BootstrapMembers {
		directory, err := datadir.Open(layout.GetPeerDirectory(index))
		if err != nil {
			return nil, err
		}
		ids = append(ids, directory.Identity.ID)
	}
	return ids, nil
}

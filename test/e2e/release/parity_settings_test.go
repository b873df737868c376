package release

import (
	"context"
	"fmt"
	"testing"
	"time"

	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestPreviousReleaseRelaysAndKeepsTheSettingsOfParity(t *testing.T) {
	t.Parallel()
	binaryPath := harness.BuildPreviousRelease(t)
	c := testcluster.Start(t, testcluster.Options{
		PeerCount: 6, GroupCount: 1, InitBinary: binaryPath,
		ConfigurePeers: func(peers []*testcluster.Peer) { testcluster.UseBinary(binaryPath, peers...) },
	})
	upgraded := harness.ListNonWitnesses(c)[0]
	upgraded.Kill()
	c.RunCommand("settings", "set", "parity=off", "parity_epoch=2h", "rebuild_after=3h").ExpectExitCode(0)
	oldCommand := c.NewCommand("settings", "set", "epoch=1m")
	oldCommand.Path = binaryPath
	oldCommand.WaitForOutput().ExpectExitCode(0)
	testcluster.UseBinary("", upgraded)
	c.StartPeer(upgraded)
	c.WaitUntil("the upgraded peer has both orders", func(context.Context) error {
		settings := harness.ReadSavedTable(t, upgraded).Orders.GetSettings()
		if settings.Epoch != time.Minute || !settings.IsParityOff || settings.ParityEpoch != 2*time.Hour || settings.RebuildDelay != 3*time.Hour {
			return fmt.Errorf("its settings are %+v", settings)
		}
		return nil
	})
}

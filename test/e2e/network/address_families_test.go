package network

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"custody/internal/bench/homenet"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// allocateIPv6OnlyHome returns a home for client commands.
func allocateIPv6OnlyHome(t *testing.T, c *testcluster.Cluster) *homenet.Home {
	home := testassert.RequireValue(c.AllocateHome(homenet.Spec{HasIPv6: true})).Home
	removeIPv4Route(t, home)
	return home
}

// replaceContactsByIPv6 edits a profile or an identity file.
func replaceContactsByIPv6(t *testing.T, path string, contacts []*testcluster.Peer) {
	text := string(testassert.RequireValue(os.ReadFile(path)))
	for _, peer := range contacts {
		text = strings.ReplaceAll(text, peer.Host.Advertise.String(), getIPv6Address(peer))
	}
	testassert.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
}

// readInHome runs get with an empty cache. A nil home is that of the test.
func readInHome(t *testing.T, c *testcluster.Cluster, home *homenet.Home, profilePath, name string) testcluster.Output {
	command := c.NewCommand("get", name, filepath.Join(t.TempDir(), "document"), "--profile", profilePath, "--json")
	command.Env = append(command.Env, "XDG_CACHE_HOME="+t.TempDir())
	if home != nil {
		home.WrapCommand(command.Cmd)
	}
	return command.WaitForOutput()
}

// getRefusal returns nil if the command has succeeded. It fails the test for any error but expectedCode.
func getRefusal(t *testing.T, output testcluster.Output, expectedCode protocol.Code) error {
	if output.ExitCode == 0 {
		return nil
	}
	if code := output.ExpectExitCode(4).GetErrorCode(); code != expectedCode.String() {
		t.Fatalf("the error is %s, expected %s", output.Stdout, expectedCode)
	}
	return errors.New(output.Stdout)
}

func TestKnownIssueIPv4OnlyClientCannotReadFromAnIPv6OnlyHolder(t *testing.T) {
	t.Parallel()
	runInDualStackHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true}, 0, func(c *testcluster.Cluster) {
		holder, profilePath := startPeerWithIPv6Address(t, c), harness.InviteProfile(t, c, "reader").Path
		_, held := harness.FillPeer(t, c, holder, 1, 100)
		name := held.ListNames()[0]
		readInHome(t, c, nil, profilePath, name).ExpectExitCode(0)
		restartWithoutIPv4(t, c, holder)
		testassert.ExpectKnownIssue(t, getRefusal(t, readInHome(t, c, nil, profilePath, name), protocol.CodeHolderUnreachable))
	})
}

func TestKnownIssueIPv6OnlyClientCannotUseRelaysWithoutIPv6(t *testing.T) {
	t.Parallel()
	runInDualStackHomes(t, testcluster.Options{PeerCount: 7, WitnessCount: 5, GroupCount: 1, PausesRotation: true}, 0, func(c *testcluster.Cluster) {
		home, profilePath := allocateIPv6OnlyHome(t, c), harness.InviteProfile(t, c, "reader").Path
		replaceContactsByIPv6(t, profilePath, c.GetPeers())
		holder := c.JoinPeerInHome(homenet.Spec{HasIPv6: true})
		harness.WaitForRecord(c, holder, hasAllRelays)
		_, held := harness.FillPeer(t, c, holder, 1, 100)
		name := held.ListNames()[0]
		readInHome(t, c, home, profilePath, name).ExpectExitCode(0)
		var output testcluster.Output
		c.WaitUntil("a read has met only relays without IPv6", func(context.Context) error {
			relays := harness.WaitForRecord(c, holder, hasAllRelays).Reachability.Relays
			for _, relay := range relays {
				c.UpdateRouter(c.GetPeer(relay), func(router *homenet.Router) { router.AllowsInboundIPv6 = false })
			}
			for _, relay := range relays {
				harness.WaitForRecord(c, c.GetPeer(relay), func(reachability protocol.Reachability) bool { return reachability.SecondAddress == "" })
			}
			if output = readInHome(t, c, home, profilePath, name); harness.WaitForRecord(c, holder, hasAllRelays).Reachability.Relays != relays {
				return errors.New("the holder has replaced a relay")
			}
			return nil
		})
		testassert.ExpectKnownIssue(t, getRefusal(t, output, protocol.CodeHolderUnreachable))
	})
}

func TestInvitationAndProfileWorkWithOnlyIPv6(t *testing.T) {
	t.Parallel()
	runInDualStackHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true}, 0, func(c *testcluster.Cluster) {
		name := harness.StoreGeneratedDocuments(c, 1).ListNames()[0]
		readInHome(t, c, allocateIPv6OnlyHome(t, c), harness.InviteProfile(t, c, "reader").Path, name).ExpectExitCode(0)
		joiner := joinInDualStackHome(t, c, true)
		removeIPv4Route(t, joiner.Host.Home)
		c.StartPeer(joiner)
		harness.WaitForRecord(c, joiner, harness.IsDialable)
	})
}

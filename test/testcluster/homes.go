package testcluster

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"custody/internal/bench/homenet"
	"custody/test/testassert"
)

// binaryVariable passes the path of the custody executable to the process that RunIsolated starts.
const binaryVariable = "TESTCLUSTER_BINARY"

var checkHomeSupport = sync.OnceValue(homenet.CheckSupport)

// RunInHomes is Start for an archive on the home network, followed by test. See RunIsolated.
// Peer.Host.Home controls a peer's link and router. Client, Admin and commands are in the client home.
// The peers before the first whose router forwards no port are the bootstrap members. The others join with default settings.
func RunInHomes(t *testing.T, options Options, homes homenet.Population, test func(*Cluster)) {
	t.Helper()
	RunIsolated(t, cmp.Or(options.Weight, options.PeerCount, defaultPeerCount), func() {
		homes.Profile = cmp.Or(homes.Profile, homenet.ProfileUnlimited)
		options.homes = &homes
		c := Start(t, options)
		c.Homes.SetShaping(true)
		test(c)
	})
}

// RunIsolated reserves peerCount peers, and runs test in a private network namespace. For that it runs the calling
// test again in a new process, so what precedes the call runs twice. Nothing may follow the call.
func RunIsolated(t *testing.T, peerCount int, test func()) {
	t.Helper()
	if os.Getenv(binaryVariable) != "" {
		test()
		return
	}
	if err := checkHomeSupport(); err != nil {
		testassert.SkipOutsideCI(t, "%v", err)
	}
	binary := GetBinary(t)
	ReservePeers(t, peerCount)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", pattern,
		"-test.timeout", flag.Lookup("test.timeout").Value.String(), fmt.Sprint("-keep-failed=", *keepsDirectories))
	command.Env = append(os.Environ(), binaryVariable+"="+binary)
	homenet.Isolate(command)
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	testassert.RequireNoError(t, err)
	if !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Fatalf("the process in the private namespace did not run %s", t.Name())
	}
}

// JoinPeerInHome invites a new peer, and starts it in a new home.
func (c *Cluster) JoinPeerInHome(spec homenet.Spec) *Peer {
	c.t.Helper()
	host, err := c.AllocateHome(spec)
	testassert.RequireNoError(c.t, err)
	peer, err := c.InvitePeerAt(host)
	testassert.RequireNoError(c.t, err)
	c.StartPeer(peer)
	return peer
}

// UpdateRouter changes the NAT and the firewall of a peer's home. Established connections continue.
func (c *Cluster) UpdateRouter(peer *Peer, update func(*homenet.Router)) {
	c.t.Helper()
	testassert.RequireNoError(c.t, peer.Host.Home.UpdateRouter(update))
}

package disks

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"custody/internal/bench/homenet"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

// storeUntilFault stores new documents, none of which may fail, until the faulty peer announces its fault.
func storeUntilFault(t *testing.T, c *testcluster.Cluster, faulty *testcluster.Peer, expected protocol.RefusalReason) {
	start, storeCount := time.Now(), 0
	var longestStore time.Duration
	c.WaitUntil("the peer reports its fault", func(ctx context.Context) error {
		storeStart := time.Now()
		c.PutDocuments(testcluster.GenerateDocuments(fmt.Sprint("faulty", storeCount), 1, 1000))
		storeCount, longestStore = storeCount+1, max(longestStore, time.Since(storeStart))
		status, err := c.Admin.GetPeerStatus(ctx, faulty.ID, protocol.GetPeerStatus{})
		if err == nil && status.Record.Fault != expected {
			return fmt.Errorf("it announces %q", status.Record.Fault)
		}
		return err
	})
	t.Logf("%s is announced after %.1f s; the longest of %d stores took %.1f s", expected, time.Since(start).Seconds(), storeCount, longestStore.Seconds())
	harness.WaitForListedPeer(c, faulty, "the peer accepts nothing", func(row admin.Peer) bool { return !row.IsAccepting && row.Reason == expected })
	harness.ExpectOutputText(t, string(testassert.RequireValue(os.ReadFile(faulty.LogPath))), "reason="+string(expected))
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(c, faulty, "doctor").ExpectExitCode(1).Stdout, expected.DescribeFault())
}

func startWithFirstPeerOnExt4(t *testing.T) (*testcluster.Cluster, *testcluster.Peer, *testdisk.Disk) {
	disk := testdisk.MountExt4(t, 2*blobstore.DefaultReserveBytes)
	c, peer := startWithFirstPeerOn(t, disk)
	peer.Arguments = append(peer.Arguments, "--metrics", "127.0.0.1:0")
	c.RestartPeer(peer)
	harness.FillPeer(t, c, peer, 2, 1000)
	return c, peer, disk
}

func TestPeerWithFrozenFileSystemFailsNoStore(t *testing.T) {
	t.Parallel()
	c, faulty, disk := startWithFirstPeerOnExt4(t)
	thaw := disk.FreezeWrites()
	storeUntilFault(t, c, faulty, protocol.RefusalHungDisk)

	danger := c.NewCommand("danger", "--wait", "--data-dir", faulty.DataDirectory)
	danger.Stderr = nil
	notices := testassert.RequireValue(danger.StderrPipe())
	testassert.RequireNoError(t, danger.Start())
	defer time.AfterFunc(testcluster.Timeout, thaw).Stop() // No signal ends a process that waits for a frozen file system.
	notice, _ := bufio.NewReader(notices).ReadString('\n')
	harness.ExpectOutputText(t, notice, protocol.RefusalHungDisk.DescribeFault())
	thaw()
	danger.WaitForOutput().ExpectExitCode(0)
	harness.RunOnPeerDirectory(c, faulty, "danger", "--clear").ExpectExitCode(0)
	harness.WaitForListedPeer(c, faulty, "the peer accepts again", func(row admin.Peer) bool { return row.IsAccepting })
}

func TestPeerWithReadOnlyFileSystemFailsNoStore(t *testing.T) {
	t.Parallel()
	c, faulty, disk := startWithFirstPeerOnExt4(t)
	disk.AbortJournal()
	storeUntilFault(t, c, faulty, protocol.RefusalUnwritableDisk)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(c, faulty, "danger", "--wait").ExpectExitCode(1).Stderr, "NOT RECORDED")

	address := regexp.MustCompile(`"serving metrics" address=(\S+)`).FindSubmatch(testassert.RequireValue(os.ReadFile(faulty.LogPath)))[1]
	response, err := http.Get("http://" + string(address) + "/metrics")
	testassert.RequireNoError(t, err)
	defer response.Body.Close()
	harness.ExpectOutputText(t, string(testassert.RequireValue(io.ReadAll(response.Body))), `custody_refusal_info{reason="unwritable_disk"} 1`)
}

func TestPeerThatCannotDialAcceptsNothing(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PausesRotation: true}, homenet.Population{}, func(c *testcluster.Cluster) {
		faulty := c.GetPeers()[0]
		harness.FillPeer(t, c, faulty, 2, 1000)
		c.UpdateRouter(faulty, func(router *homenet.Router) { router.BlocksDialling = true })
		storeUntilFault(t, c, faulty, protocol.RefusalCannotDial)
		harness.ExpectOutputText(t, harness.RunOnPeerDirectory(c, faulty, "danger").ExpectExitCode(0).Stdout, protocol.RefusalCannotDial.DescribeFault())
		c.UpdateRouter(faulty, func(router *homenet.Router) { router.BlocksDialling = false })
		harness.RunOnPeerDirectory(c, faulty, "danger", "--wait").ExpectExitCode(0)
	})
}

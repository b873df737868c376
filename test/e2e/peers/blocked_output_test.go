package peers

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startWithBlockedOutput starts a command whose stdout and stderr are a full pipe that nobody reads.
func startWithBlockedOutput(t *testing.T, command *testcluster.Command) {
	reader, writer, err := os.Pipe()
	testassert.RequireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	testassert.RequireValue(writer.Write(make([]byte, testassert.RequireValue(unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)))))
	command.Stdout, command.Stderr = writer, writer
	testassert.RequireNoError(t, errors.Join(command.Start(), writer.Close()))
}

func TestPeerWithBlockedOutputEvacuatesAndStops(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 50)
	peer, _ := harness.FindLargestHolder(cluster, documents)
	peer.Kill()
	command := cluster.NewCommand("peer", "--data-dir", peer.DataDirectory, "--log-level", "debug")
	startWithBlockedOutput(t, command)
	cluster.ExpectDocuments(documents)
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0)
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	command.WaitForOutput().ExpectExitCode(0)
}

func TestServerWithBlockedOutputAnswersAndStops(t *testing.T) {
	t.Parallel()
	cluster, firstPort := harness.StartSmallCluster(t, false), harness.ReservePortBlock(t)
	for index, name := range []string{"gateway", "dashboard"} {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+index))
		command := cluster.NewCommand(name, "--listen", address)
		startWithBlockedOutput(t, command)
		cluster.WaitUntil("the "+name+" answers", func(ctx context.Context) error {
			response, err := http.DefaultClient.Do(testassert.RequireValue(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address, nil)))
			if err != nil {
				return err
			}
			_, err = io.Copy(io.Discard, response.Body)
			return errors.Join(err, response.Body.Close())
		})
		testassert.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
		command.WaitForOutput().ExpectExitCode(0)
	}
}

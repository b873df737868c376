// Command promisecheck runs an archive of real peer processes under load and faults, records
// what clients and disks show, and checks the record against the promises of docs/promises.md.
//
// It observes the archive only through the executable, the client package and the peers' files.
// The exit code is 0 if every promise held, 1 for a violation and 2 if the run itself failed. -seed repeats the random choices, but not the timing.
//
// It needs Linux, and above 40 peers unshare, ip and nft. I/O errors need strace, and a full disk needs root. A run names each fault that it omits.
//
// It accepts only these exceptions:
//
//   - --accept-lost-writes undoes a delete, or serves a failed store, of a group's last 2 s. It prints how often that occurred.
//   - A read is refused as missing or corrupt, for a copy that the run has damaged, until an answer has shown a later copy.
//   - A setting is unconfirmed, while the run has killed at least half of the voters of group 0.
//
// Only other tests cover the loss of unsynchronized writes, clock steps, frozen and copy-on-write file systems, clients that are cut off
// with revoked peers, --accept-stale, and S3 during a recovery. The same holds for P5 with full uplinks or storage, in a split of home
// links, or while three peers fail together. No test covers damage of identity.toml and peer.toml, or random faults during the return of revoked peers.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"time"

	"custody/internal/bench/homenet"
	"custody/internal/bench/testbed"
)

const (
	// maxProxiedPeerCount bounds the proxy, which needs two file descriptors for each pair of peers.
	maxProxiedPeerCount = 40
	// namespaceVariable is set in the process that runs inside the private network namespace.
	namespaceVariable = "PROMISECHECK_IN_NAMESPACE"
)

var errViolation = errors.New("a promise was violated")

type options struct {
	seed             uint64
	peerCount        int
	clientCount      int
	faultDuration    time.Duration
	splitDuration    time.Duration
	epoch            time.Duration
	binary           string
	usesPacketFilter bool
	homes            *homenet.Population // Nil for peers on loopback.
}

func main() {
	var settings options
	flag.Uint64Var(&settings.seed, "seed", rand.Uint64N(1e9), "seed of the workload and the fault schedule (default: random)")
	flag.IntVar(&settings.peerCount, "peers", 24, "number of peer processes, at least 12")
	flag.IntVar(&settings.clientCount, "clients", 24, "number of concurrent clients")
	flag.DurationVar(&settings.faultDuration, "duration", time.Minute, "length of the period with faults")
	flag.DurationVar(&settings.splitDuration, "split", 80*time.Second, "length of the 60/40 split that precedes the other faults")
	flag.DurationVar(&settings.epoch, "epoch", 4*time.Second, "epoch of the archive")
	flag.StringVar(&settings.binary, "binary", "", "custody executable (default: build it)")
	// testbed.Config.UsesPacketFilter says why this is off by default.
	flag.BoolVar(&settings.usesPacketFilter, "packet-filter", false,
		fmt.Sprintf("drop packets in a private network namespace instead of using a proxy; implied above %d peers", maxProxiedPeerCount))
	var homes homenet.Population
	flag.StringVar((*string)(&homes.Profile), "links", "", "home, mixed or unlimited: put each peer behind its own emulated router")
	flag.Float64Var(&homes.OutboundOnlyShare, "outbound-only", 0.5, "share of the homes that cannot be dialled, with -links")
	flag.Float64Var(&homes.SymmetricShare, "symmetric-nat", 0.2, "share of the outbound-only homes whose router changes source ports")
	recordPath := flag.String("record", "", "check this record of an earlier run, and start no archive")
	flag.Parse()
	settings.usesPacketFilter = settings.usesPacketFilter || settings.peerCount > maxProxiedPeerCount
	var err error
	if homes.Profile != "" {
		settings.homes, settings.usesPacketFilter = &homes, false
		if err = homes.Validate(); err == nil {
			err = homenet.EnterPrivateNamespace()
		}
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	switch {
	case err != nil:
	case settings.peerCount < 12 || settings.clientCount < 1:
		err = fmt.Errorf("-peers is %d and -clients is %d, expected at least 12 and 1", settings.peerCount, settings.clientCount)
	case *recordPath != "":
		err = checkSavedRecord(*recordPath, os.Stdout)
	case settings.usesPacketFilter && os.Getenv(namespaceVariable) == "":
		err = runInNamespace()
	default:
		err = runAndCheck(ctx, settings, os.Stdout)
	}
	stop()
	if exited, isChild := err.(*exec.ExitError); isChild { //nolint:errorlint // Only runInNamespace returns it unwrapped.
		os.Exit(exited.ExitCode())
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "promisecheck:", err)
		if errors.Is(err, errViolation) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

func runInNamespace() error {
	command := exec.Command("sh", append([]string{"-c", "exec " + testbed.PacketFilterCommand + ` "$0" "$@"`}, os.Args...)...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

// runAndCheck keeps the archive, the peers' logs and the record unless every promise held.
func runAndCheck(ctx context.Context, settings options, output io.Writer) error {
	fmt.Fprintf(output, "promisecheck -seed %d -peers %d -clients %d -duration %s -split %s -epoch %s -packet-filter=%t\n",
		settings.seed, settings.peerCount, settings.clientCount, settings.faultDuration, settings.splitDuration, settings.epoch, settings.usesPacketFilter)
	if homes := settings.homes; homes != nil {
		fmt.Fprintf(output, "  -links %s -outbound-only %g -symmetric-nat %g\n", homes.Profile, homes.OutboundOnlyShare, homes.SymmetricShare)
	}
	directory, err := os.MkdirTemp("", "promisecheck-")
	if err != nil {
		return err
	}
	if settings.binary == "" {
		settings.binary = filepath.Join(directory, "custody")
		if text, err := exec.CommandContext(ctx, "go", "build", "-o", settings.binary, "custody/cmd/custody").CombinedOutput(); err != nil {
			return errors.Join(fmt.Errorf("go build: %w\n%s", err, text), os.RemoveAll(directory))
		}
	}
	// Clients save their directory of peers in the user's cache directory.
	if err := os.Setenv("XDG_CACHE_HOME", filepath.Join(directory, "cache")); err != nil {
		return err
	}
	history, err := runExperiment(ctx, settings, directory, output)
	if err = errors.Join(err, history.saveTo(filepath.Join(directory, "record.json"))); err == nil {
		err = reportChecks(history, output)
	}
	if err == nil {
		return os.RemoveAll(directory)
	}
	return fmt.Errorf("seed %d: %w; see %s", settings.seed, err, directory)
}

func checkSavedRecord(path string, output io.Writer) error {
	history, err := loadRecord(path)
	if err != nil {
		return err
	}
	return reportChecks(history, output)
}

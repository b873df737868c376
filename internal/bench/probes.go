package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"time"

	"custody/client"
	"custody/internal/base/concurrency"
)

const (
	// probeRate is the number of probes of each kind per second.
	probeRate = 0.5
	// maxProbeSize fits in TCP's initial window, so that the first byte and the last arrive together.
	maxProbeSize = 8 << 10
	// A probe of a version's protection pauses for a tenth of its age, from minProtectionPollInterval to 1/protectionPollCount of an epoch.
	// At most maxProtectionProbeCount run at once, and so they add few requests to those of the workload.
	minProtectionPollInterval = 500 * time.Millisecond
	protectionPollCount       = 40
	maxProtectionProbeCount   = 64
)

// drawSmallIndex returns the smallest of many objects, or the first of them with at most maxProbeSize bytes.
func (t *traffic) drawSmallIndex() int {
	const maxAttemptCount = 1000
	smallest := rand.IntN(t.objectCount)
	for attempt := 0; attempt < maxAttemptCount && t.Dataset.GetSize(smallest) > maxProbeSize; attempt++ {
		if index := rand.IntN(t.objectCount); t.Dataset.GetSize(index) < t.Dataset.GetSize(smallest) {
			smallest = index
		}
	}
	return smallest
}

// probeNewHolder times a read by a client that is connected to the document's witnesses, but has read nothing yet.
func (t *traffic) probeNewHolder(ctx context.Context) {
	index, counter := t.drawSmallIndex(), t.series[SeriesNewHolder]
	reader, closeClient, err := t.openClient(ctx)
	if err != nil {
		t.recordResult(operationResult{verdict: VerdictOtherRefusal, err: err}, counter)
		return
	}
	defer closeClient()
	// A lookup of the document itself would cache its holder.
	absentName, group := "", reader.GetGroup(t.Dataset.GetName(index))
	for number := 0; absentName == "" || reader.GetGroup(absentName) != group; number++ {
		absentName = fmt.Sprint("bench-absent/", number)
	}
	for range 2 { // The first reply names the leader.
		_, _ = reader.Get(ctx, absentName, client.GetOptions{})
	}
	t.measureOperation(time.Now(), func() (Verdict, error) { return t.readObjectWith(index, newOpener(ctx, reader)) }, counter)
}

// probeOneOffGet times "custody get" from its start to its first byte of output. The commands share a cache directory.
func (t *traffic) probeOneOffGet(ctx context.Context) {
	start := time.Now()
	var latency time.Duration
	verdict, err := t.readObjectWith(t.drawSmallIndex(), func(name string) (io.ReadCloser, error) {
		command := exec.CommandContext(ctx, t.local.GetBinary(), "get", "--profile", t.profilePath, "--timeout", (2 * operationTimeout).String(), name, "-")
		command.Env = append(command.Environ(), "XDG_CACHE_HOME="+t.local.GetCacheDirectory())
		output, err := startGetCommand(command)
		latency = time.Since(start)
		return output, err
	})
	t.recordResult(operationResult{verdict: verdict, err: err, latency: latency}, t.series[SeriesOneOffGet])
}

// reportHolder lets a script destroy the holder of an object directly after a write. It prints nothing if the group does not answer.
func (t *traffic) reportHolder(ctx context.Context, index int) {
	if record, err := t.client.StatRecord(ctx, t.Dataset.GetName(index)); err == nil {
		t.ReportProgress("wrote object %s to peer %s", record.ObjectID, record.Holder)
	}
}

// probeProtection times the protection of the version that a write has just stored, unless another write replaces it first.
// A version that is still unprotected when ctx ends has VerdictOutcomeUnknown.
func (t *traffic) probeProtection(ctx context.Context, index int) {
	select {
	case t.protectionProbes <- struct{}{}:
		defer func() { <-t.protectionProbes }()
	default:
		return
	}
	startedAt, counter := time.Now(), t.series[SeriesProtection]
	writeNumber, _ := t.oracle.getFloor(index)
	maxPause := t.admin.GetSettings().GetEpoch() / protectionPollCount
	for concurrency.SleepFor(ctx, min(max(time.Since(startedAt)/10, minProtectionPollInterval), maxPause)) == nil {
		record, err := t.client.StatRecord(ctx, t.Dataset.GetName(index))
		if latestNumber, _ := t.oracle.getFloor(index); latestNumber != writeNumber {
			return
		}
		if err == nil && record.IsProtected {
			counter.recordOperation(VerdictAnswered, time.Since(startedAt))
			return
		}
	}
	counter.recordOperation(VerdictOutcomeUnknown, 0)
}

// commandOutput is the standard output of a running command.
type commandOutput struct {
	*bufio.Reader
	command *exec.Cmd
}

func (o commandOutput) Close() error {
	_, _ = io.Copy(io.Discard, o.Reader)
	return o.command.Wait()
}

// startGetCommand returns once the command has written a byte or has failed.
func startGetCommand(command *exec.Cmd) (io.ReadCloser, error) {
	const exitNotFound = 3
	pipe, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	output := commandOutput{bufio.NewReader(pipe), command}
	if _, err = output.Peek(1); err == nil {
		return output, nil
	}
	if err = errors.Join(output.Close(), err); command.ProcessState.ExitCode() == exitNotFound {
		return nil, client.ErrNotFound
	}
	return nil, fmt.Errorf("custody get: %w", err)
}

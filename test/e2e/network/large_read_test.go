package network

import (
	"bytes"
	"crypto/sha256"
	"io"
	"os"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/homenet"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// measurementVariable enables the test. A flag would not reach its isolated process.
const measurementVariable = "MEASURE_LARGE_READ"

func TestOneReaderUsesSeveralHomeUplinks(t *testing.T) {
	if os.Getenv(measurementVariable) == "" {
		t.Skipf("it asserts a rate, so it needs %s=1 and an idle machine", measurementVariable)
	}
	const size, uplinkRate = 256 << 20, 20 * homenet.Megabit
	homes := homenet.Population{Profile: homenet.ProfileHome, AdjustClient: func(spec *homenet.Spec) { spec.DownlinkRate = 100 * homenet.Megabit }}
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 24, WitnessCount: 5, Epoch: 10 * time.Minute, Parity: true}, homes, func(cluster *testcluster.Cluster) {
		sent, start := sha256.New(), time.Now()
		info := testassert.RequireValue(cluster.Client.Put(t.Context(), "films/video", io.TeeReader(harness.NewSeededReader(1, size), sent), client.PutOptions{}))
		t.Logf("the store took %s", time.Since(start))
		for round := range 6 {
			if round == 3 {
				testassert.RequireNoError(t, cluster.Client.AwaitProtection(t.Context(), info))
				cluster.WaitForDispersal()
				t.Logf("it is protected after %s", time.Since(start))
			}
			received, start := sha256.New(), time.Now()
			get := cluster.NewCommand("get", "films/video", "-")
			get.Stdout = received
			get.WaitForOutput().ExpectExitCode(0)
			rate := size / time.Since(start).Seconds()
			t.Logf("read %d: %.1f Mbit/s", round, rate/homenet.Megabit)
			if !bytes.Equal(received.Sum(nil), sent.Sum(nil)) || rate < 3*uplinkRate {
				t.Errorf("read %d has the SHA-256 %x at %.0f bytes/s, expected %x at three times %d", round, received.Sum(nil), rate, sent.Sum(nil), uplinkRate)
			}
		}
	})
}

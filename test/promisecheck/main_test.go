package main

import (
	"runtime"
	"testing"
	"time"

	"custody/test/testassert"
)

func TestSmallArchiveKeepsItsPromises(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("real-process tests need the loopback addresses and signals of Linux")
	}
	testassert.SkipIfShort(t)
	settings := options{seed: 1, peerCount: 14, clientCount: 8, faultDuration: 20 * time.Second, splitDuration: 15 * time.Second, epoch: 4 * time.Second}
	if err := runAndCheck(t.Context(), settings, t.Output()); err != nil {
		t.Fatal(err)
	}
}

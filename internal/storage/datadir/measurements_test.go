package datadir

import (
	"os"
	"testing"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/core/membership"
	"custody/test/testassert"
)

func TestUplinkEstimateFormat(t *testing.T) {
	const version1 = `{"Version":1,"IsMeasured":true,"Uplink":2400000}`
	expected := bandwidth.Estimate{IsMeasured: true, Uplink: 2_400_000}
	locked := &Locked{Directory: &Directory{Path: t.TempDir()}}
	path := locked.getFilePath(uplinkFileName)
	testassert.RequireNoError(t, locked.WriteUplinkEstimate(expected))
	if actual := string(testassert.RequireValue(os.ReadFile(path))); actual != version1 {
		t.Errorf("the file is %s, expected %s", actual, version1)
	}
	if actual := locked.ReadUplinkEstimate(); actual != expected {
		t.Errorf("the estimate is %+v, expected %+v", actual, expected)
	}
	testassert.RequireNoError(t, os.Truncate(path, 20))
	if actual := locked.ReadUplinkEstimate(); actual != (bandwidth.Estimate{}) {
		t.Errorf("a truncated file gave %+v, expected no estimate", actual)
	}
}

func TestUptimeFormat(t *testing.T) {
	const version1 = `{"Version":1,"Credit":3600000000000,"RecordedAt":1800000000000}`
	expected := membership.Uptime{Credit: time.Hour, RecordedAt: 1_800_000_000_000}
	locked := &Locked{Directory: &Directory{Path: t.TempDir()}}
	testassert.RequireNoError(t, locked.WriteUptime(expected))
	if actual := string(testassert.RequireValue(os.ReadFile(locked.getFilePath(uptimeFileName)))); actual != version1 {
		t.Errorf("the file is %s, expected %s", actual, version1)
	}
	if actual := locked.ReadUptime(); actual != expected {
		t.Errorf("the uptime is %+v, expected %+v", actual, expected)
	}
}

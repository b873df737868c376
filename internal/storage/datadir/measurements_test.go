package datadir

import (
	"os"
	"testing"
	"time"

	"custody/internal/core/bandwidth"
	"custody/internal/core/membership"
	"custody/internal/peer/allowance"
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

func TestTrafficFormat(t *testing.T) {
	const version1 = `{"Version":1,"Month":"2030-01","ByteCount":5000}`
	expected := allowance.Usage{Month: "2030-01", ByteCount: 5000}
	locked := &Locked{Directory: &Directory{Path: t.TempDir()}}
	path := locked.getFilePath(trafficFileName)
	if actual, err := locked.ReadTraffic(); err != nil || actual != (allowance.Usage{}) {
		t.Errorf("without a file the traffic is %+v (error: %v), expected none", actual, err)
	}
	testassert.RequireNoError(t, locked.WriteTraffic(expected))
	if actual := string(testassert.RequireValue(os.ReadFile(path))); actual != version1 {
		t.Errorf("the file is %s, expected %s", actual, version1)
	}
	if actual := testassert.RequireValue(locked.ReadTraffic()); actual != expected {
		t.Errorf("the traffic is %+v, expected %+v", actual, expected)
	}
	testassert.RequireNoError(t, os.Truncate(path, 20))
	if actual, err := locked.ReadTraffic(); err == nil {
		t.Errorf("a truncated file gave %+v, expected an error", actual)
	}
}

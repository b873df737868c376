package compat

import (
	"testing"
	"testing/synctest"
	"time"

	"custody/client"
)

func TestPlaceholderBlocksADeleteUntilTheCallerHasTheTrueValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table falseComparisonTable
		rclone, record := callerID{userAgent: "rclone/v1"}, client.Record{Damage: client.CodeHolderUnreachable}
		record.Name, record.Version = "b/key", 1
		expectComparison := func(step string, expected bool) {
			t.Helper()
			if table.hasComparedPlaceholder(rclone, record.Name) != expected {
				t.Errorf("hasComparedPlaceholder is %t %s, expected %t", !expected, step, expected)
			}
		}
		table.recordLookup(rclone, &record)
		time.Sleep(48 * time.Hour)
		expectComparison("long after the placeholder", true)
		table.recordLookup(rclone, &record)
		record.Damage = client.CodeOK
		table.recordLookup(rclone, &record)
		expectComparison("after a concurrent lookup", true)
		time.Sleep(falseComparisonLifetime + time.Second)
		expectComparison("long after the true values", false)
	})
}

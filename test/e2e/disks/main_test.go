// Package disks tests failing, full and misreading disks on real processes.
package disks

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

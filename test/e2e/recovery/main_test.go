// Package recovery tests the recovery of lost groups on real processes.
package recovery

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

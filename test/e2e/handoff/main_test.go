// Package handoff tests rotation and interrupted transfers on real processes.
package handoff

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

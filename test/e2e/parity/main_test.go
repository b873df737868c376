// Package parity tests stripes and their repair on real processes.
package parity

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

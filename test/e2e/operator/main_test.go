// Package operator tests the operator's commands, orders and dashboard on real processes.
package operator

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

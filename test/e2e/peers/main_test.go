// Package peers tests a peer's start, stop, identity and volunteer commands on real processes.
package peers

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

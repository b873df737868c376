// Package release tests stored formats, upgrades, the release archive and the documentation on real processes.
package release

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

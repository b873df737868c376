// Package encoding tests, on real processes, how encoders compute parity and rebuild documents, and what parity reveals.
package encoding

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

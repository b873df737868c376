// Package clients tests the Go package and the commands that store and read documents on real processes.
package clients

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

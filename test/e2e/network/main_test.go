// Package network tests home routers, relays and address families on real processes.
package network

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// Package test checks the archive's promises on real peer processes.
package test

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

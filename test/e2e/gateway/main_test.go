// Package gateway tests the S3 gateway on real processes.
package gateway

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// Package access tests credentials, roles, revocation and salvage on real processes.
package access

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

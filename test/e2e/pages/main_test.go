// Package pages tests the volunteer's page and the reading page in a browser.
package pages

import (
	"testing"

	"custody/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

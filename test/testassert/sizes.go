package testassert

import "testing"

// ChooseSize returns short under the flag -short, and otherwise full.
func ChooseSize[Size any](full, short Size) Size {
	if testing.Short() {
		return short
	}
	return full
}

// SkipIfShort is for a test whose assertions hold only at its full size.
func SkipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs for too long; run it without -short")
	}
}

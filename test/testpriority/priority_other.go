//go:build !linux

package testpriority

// setLowestPriority does nothing, because the tests on real processes run only on Linux.
func setLowestPriority() error { return nil }

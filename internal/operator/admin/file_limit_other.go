//go:build !unix

package admin

// getFileLimit returns the size of the default range of ephemeral ports, which is what limits connections on Windows.
func getFileLimit() int { return 16384 }

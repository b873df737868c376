// Package version identifies the build of the program.
package version

// release is replaced at link time by scripts/build-release.sh.
var release = "0.1.0-dev"

// Get returns the software version.
func Get() string { return release }

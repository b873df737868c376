// Package version identifies the build of the program.
package version

import "runtime/debug"

// nextRelease is the release that a development build precedes.
const nextRelease = "0.2.0"

// release is set at link time by scripts/build-release.sh.
var release string

// Get returns the version of a release, such as 0.2.0, or of a development build, such as 0.2.0-dev+1a2b3c4d5e6f.
func Get() string {
	if release != "" {
		return release
	}
	var settings []debug.BuildSetting
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		settings = build.Settings
	}
	return formatDevelopmentVersion(settings)
}

// formatDevelopmentVersion names the commit "unknown" if the toolchain recorded none, as with "go run".
func formatDevelopmentVersion(settings []debug.BuildSetting) string {
	commit, suffix := "unknown", ""
	for _, setting := range settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = setting.Value[:min(len(setting.Value), 12)]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			suffix = ".dirty"
		}
	}
	return nextRelease + "-dev+" + commit + suffix
}

package version

import (
	"runtime/debug"
	"testing"
)

func TestDevelopmentVersionNamesTheCommit(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "0123456789abcdef0123"}
	for suffix, settings := range map[string][]debug.BuildSetting{
		"-dev+unknown":            nil,
		"-dev+0123456789ab":       {revision, {Key: "vcs.modified", Value: "false"}},
		"-dev+0123456789ab.dirty": {revision, {Key: "vcs.modified", Value: "true"}},
	} {
		if actual := formatDevelopmentVersion(settings); actual != nextRelease+suffix {
			t.Errorf("version is %q, expected %q", actual, nextRelease+suffix)
		}
	}
}

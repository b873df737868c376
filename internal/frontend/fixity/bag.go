package fixity

import (
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"custody/internal/base/textfile"
)

const (
	declarationName  = "bagit.txt"
	informationName  = "bag-info.txt"
	payloadDirectory = "data/"
	maxTagFileSize   = 16 << 20
)

var (
	versionPattern = regexp.MustCompile(`(?mi)^\s*BagIt-Version\s*:\s*(\d+)\.\d+\s*$`)
	oxumPattern    = regexp.MustCompile(`(?mi)^Payload-Oxum[ \t]*:[ \t]*0*(\d+)\.0*(\d+)`)
)

// IsBag reports whether directory declares itself a bag.
func IsBag(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, declarationName))
	return err == nil
}

// AddBagManifests adds every manifest of a bag, and reports what makes the bag incomplete by section 3 of RFC 8493.
// A file whose name is optionalName is no part of the payload unless it is listed. A manifest of an unknown algorithm is only a warning.
func (t *Tree) AddBagManifests(optionalName string, reportWarning func(format string, arguments ...any)) error {
	version, err := t.findTag(declarationName, versionPattern)
	if err != nil {
		return err
	}
	if version == nil {
		return fmt.Errorf("%s has no line such as \"BagIt-Version: 1.0\"", t.getLocalPath(declarationName))
	}
	paths, listingCounts, manifestCount := slices.Sorted(maps.Keys(t.files)), map[string]int{}, 0
	for _, name := range paths {
		match := bagNamePattern.FindStringSubmatch(name)
		if match == nil || strings.Contains(name, "/") {
			continue
		}
		if findAlgorithm(match[2]) == 0 {
			reportWarning("%s is not checked, because its algorithm is not %s", t.getLocalPath(name), algorithmNames)
			continue
		}
		manifest, err := readManifest(t.getLocalPath(name))
		if err != nil {
			return err
		}
		if matched := t.AddManifest(manifest); match[1] == "" {
			manifestCount++
			for listed := range matched {
				listingCounts[listed]++
			}
		}
	}
	if manifestCount == 0 {
		return fmt.Errorf("the bag has no manifest-ALGORITHM.txt of %s", algorithmNames)
	}
	requiredCount := manifestCount
	if version[1] == "0" { // Before version 1.0, one manifest suffices for a file.
		requiredCount = 1
	}
	var payloadSize, payloadCount int64
	for _, name := range paths {
		if !strings.HasPrefix(name, payloadDirectory) || path.Base(name) == optionalName && listingCounts[name] == 0 {
			continue
		}
		if payloadSize, payloadCount = payloadSize+t.files[name].Size(), payloadCount+1; listingCounts[name] < requiredCount {
			t.reportProblem(t.getLocalPath(name), fmt.Errorf("%d of the bag's %d payload manifests list it, expected %d", listingCounts[name], manifestCount, requiredCount))
		}
	}
	return t.checkOxum(fmt.Sprintf("%d.%d", payloadSize, payloadCount))
}

func (t *Tree) checkOxum(actual string) error {
	oxum, err := t.findTag(informationName, oxumPattern)
	if oxum != nil && oxum[1]+"."+oxum[2] != actual {
		t.reportProblem(t.getLocalPath(informationName), fmt.Errorf("its Payload-Oxum is %s.%s, but the bytes and files of the payload are %s", oxum[1], oxum[2], actual))
	}
	return err
}

// findTag returns the submatches of pattern, or nil if it or the tag file is absent. The file may have any superset of ASCII.
func (t *Tree) findTag(name string, pattern *regexp.Regexp) ([]string, error) {
	if status := t.files[name]; status == nil {
		return nil, nil
	} else if status.Size() > maxTagFileSize {
		return nil, fmt.Errorf("%s has %d bytes, expected at most %d", t.getLocalPath(name), status.Size(), maxTagFileSize)
	}
	text, err := textfile.ReadFile(t.getLocalPath(name))
	return pattern.FindStringSubmatch(strings.ReplaceAll(text, "\r", "\n")), err
}

package fixity

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// DeclarationName is the file that makes its directory a bag.
const DeclarationName = "bagit.txt"

const (
	informationName  = "bag-info.txt"
	payloadDirectory = "data/"
)

var oxumPattern = regexp.MustCompile(`(?mi)^Payload-Oxum[ \t]*:[ \t]*0*(\d+)\.0*(\d+)`)

// IsBag reports whether directory declares itself a bag.
func IsBag(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, DeclarationName))
	return err == nil
}

// IsPayload reports whether a path within a bag, with slashes, is in its payload.
func IsPayload(relative string) bool { return strings.HasPrefix(relative, payloadDirectory) }

// ListDefiningTagNames returns the names of the tag files that describe the other files of a bag.
func ListDefiningTagNames() []string {
	names := []string{informationName}
	for algorithm := range algorithms {
		names = append(names, "manifest-"+algorithm+".txt", "tagmanifest-"+algorithm+".txt")
	}
	return names
}

// IsListed reports whether an added manifest lists the file at relative. The nil Tree lists none.
func (t *Tree) IsListed(relative string) bool { return t != nil && len(t.entries[relative]) > 0 }

// IsInvalidatedBy reports whether the bag lacks a file at relative in any Unicode normalization, and such a file would change its payload or its description.
func (t *Tree) IsInvalidatedBy(relative string) bool {
	if t.files[relative] != nil || !IsPayload(relative) && relative != informationName && !isManifestName(relative) {
		return false
	}
	if t.files[norm.NFC.String(relative)] != nil || t.files[norm.NFD.String(relative)] != nil {
		return false
	}
	for path := range t.files {
		if norm.NFC.String(path) == norm.NFC.String(relative) {
			return false
		}
	}
	return true
}

// ComputeBagDigest covers the entries of the added manifests, so two bags whose files may be mixed have the same result.
func (t *Tree) ComputeBagDigest() string {
	var lines []string
	for relative, entries := range t.entries {
		for _, entry := range entries {
			lines = append(lines, fmt.Sprintf("%d %x %q", entry.Algorithm, entry.Digest, norm.NFC.String(relative)))
		}
	}
	slices.Sort(lines)
	digest := sha256.Sum256([]byte(strings.Join(lines, "\n")))
	return hex.EncodeToString(digest[:16])
}

func isManifestName(relative string) bool {
	return bagNamePattern.MatchString(relative) && !strings.Contains(relative, "/")
}

// AddBagManifests adds every manifest of a bag, and reports what makes the bag incomplete by section 3 of RFC 8493.
// A file whose name is optionalName is no part of the payload unless it is listed. A manifest of an unknown algorithm is only a warning.
func (t *Tree) AddBagManifests(optionalName string, reportWarning func(format string, arguments ...any)) error {
	declared, err := readDeclaration(t.directory)
	if err != nil {
		return err
	}
	if !declared.hasVersion {
		return fmt.Errorf("%s has no line such as \"BagIt-Version: 1.0\"", t.getLocalPath(DeclarationName))
	}
	paths, listingCounts, manifestCount := slices.Sorted(maps.Keys(t.files)), map[string]int{}, 0
	for _, name := range paths {
		if !isManifestName(name) {
			continue
		}
		match := bagNamePattern.FindStringSubmatch(name)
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
	if declared.isDraft {
		requiredCount = 1
	}
	var payloadSize, payloadCount int64
	for _, name := range paths {
		if !IsPayload(name) || path.Base(name) == optionalName && listingCounts[name] == 0 {
			continue
		}
		if payloadSize, payloadCount = payloadSize+t.files[name].Size(), payloadCount+1; listingCounts[name] < requiredCount {
			t.reportProblem(t.getLocalPath(name), fmt.Errorf("%d of the bag's %d payload manifests list it, expected %d", listingCounts[name], manifestCount, requiredCount))
		}
	}
	return t.checkOxum(declared, fmt.Sprintf("%d.%d", payloadSize, payloadCount))
}

func (t *Tree) checkOxum(declared declaration, actual string) error {
	text, err := declared.readTagFile(t.getLocalPath(informationName))
	if oxum := oxumPattern.FindStringSubmatch(text); oxum != nil && oxum[1]+"."+oxum[2] != actual {
		t.reportProblem(t.getLocalPath(informationName), fmt.Errorf("its Payload-Oxum is %s.%s, but the bytes and files of the payload are %s", oxum[1], oxum[2], actual))
	}
	return err
}

package fixity

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"custody/internal/access/evidence"
	"custody/internal/access/identity"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func writeFiles(t *testing.T, files map[string]string) (directory string) {
	directory = t.TempDir()
	for name, contents := range files {
		path := filepath.Join(directory, name)
		testassert.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testassert.RequireNoError(t, os.WriteFile(path, []byte(contents), 0o600))
	}
	return directory
}

func parseManifest(t *testing.T, name, text string) (*Manifest, error) {
	return ReadManifest(filepath.Join(writeFiles(t, map[string]string{name: text}), name))
}

var sampleDigest = fmt.Sprintf("%x", sha256.Sum256([]byte("sample")))

func TestLinesOfEachToolFindTheirFile(t *testing.T) {
	for _, test := range []struct{ manifestName, line, expected string }{
		{"SUMS", sampleDigest + "  ./a b", "a b"},
		{"SUMS", "\ufeff# A comment\r\n\r\n" + strings.ToUpper(sampleDigest) + " *a\\b \r", "a/b"},
		{"SUMS", sampleDigest + "   a", " a"},
		{"SUMS", `\` + sampleDigest + `  a\nb\\`, "a\nb\\"},
		{"SUMS", "SHA256 (a (1)) = " + sampleDigest, "a (1)"},
		{"SUMS", fmt.Sprintf("%x  e\u0301", md5.Sum([]byte("sample"))), "é"},
		{"SUMS", sampleDigest + "  50%25", "50%25"},
		{"manifest-sha256.txt", sampleDigest + "\t\t50%25", "50%"},
		{"manifest-sha256.txt", sampleDigest + "   a%0Ab", "a\nb"},
		{"manifest-sha256.txt", sampleDigest + " *star", "*star"},
		{"manifest-box7.txt", sampleDigest + "  50%25", "50%25"},
		{"SUMS", sampleDigest + "  Icon\r\n" + fmt.Sprintf("%032d  a", 0), "Icon\r"},
		{"SUMS", sampleDigest + "  x\ry", "x\ry"},
		{"SUMS", sampleDigest + "  x\r\n" + fmt.Sprintf("%032d  a", 0), "x"},
		{"SUMS", sampleDigest + "   ", " "},
		{"SUMS", sampleDigest + " Uletter", "letter"},
		{"SUMS", fmt.Sprintf("SHA512/256 (x) = %x", sha512.Sum512_256([]byte("sample"))), "x"},
	} {
		manifest := testassert.RequireValue(parseManifest(t, test.manifestName, test.line+"\n"))
		matched, _ := manifest.MatchPaths(slices.Compact([]string{test.expected, "a", "50%", "50%25"}))
		checker := NewChecker(matched[test.expected])
		if checker.CheckDigests() == nil {
			t.Errorf("line %q matches %q, expected %q", test.line, slices.Collect(maps.Keys(matched)), test.expected)
		}
		fmt.Fprint(checker, "sample")
		testassert.RequireNoError(t, checker.CheckDigests())
	}
}

func TestZeroTerminatedListHasNoEscapes(t *testing.T) {
	manifest := testassert.RequireValue(parseManifest(t, "SUMS", sampleDigest+"  a\nb\x00"+sampleDigest+"  c\\n\x00"))
	if matched, absent := manifest.MatchPaths([]string{"a\nb", `c\n`}); len(matched) != 2 || len(absent) > 0 {
		t.Errorf("the list matches %v and lacks %v, expected both files", matched, absent)
	}
}

func TestValidBagsOfEachVersionAndEncodingPass(t *testing.T) {
	otherDigest := fmt.Sprintf("%x", sha256.Sum256([]byte("other")))
	for _, test := range []struct {
		version, charset         string
		encoder                  encoding.Encoding
		sampleName, sampleListed string
		otherName, otherListed   string
	}{
		{"0.97", "ISO-8859-1", charmap.ISO8859_1, "café", "café", "b", "b"},
		{"1.0", "windows-1251", charmap.Windows1251, "письмо", "письмо", "b", "b"},
		{"1.0", "UTF-16", unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM), "café", "café", "b", "b"},
		{"1.0", "UTF-16LE", unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), "café", "café", "b", "b"},
		{"1.0", "UTF8", encoding.Nop, "café", "café", "b", "b"},
		{"0.97", "UTF-8", encoding.Nop, "a%2520b", "a%2520b", "a%20b", "a%20b"},
		{"0.97", "UTF-8", encoding.Nop, "5%25\n", "5%25%0A", "a%0Ab", "a%0Ab"},
		{"1.0", "UTF-8", encoding.Nop, "a%2520b", "a%252520b", "a%20b", "a%2520b"},
	} {
		encodeText := func(text string) string { return testassert.RequireValue(test.encoder.NewEncoder().String(text)) }
		for oxum, expectedCount := range map[string]int{"11.2": 0, "11.3": 1} {
			directory := writeFiles(t, map[string]string{
				"bagit.txt":           "BagIt-Version: " + test.version + "\rTag-File-Character-Encoding: " + test.charset + "\r",
				"bag-info.txt":        encodeText("Payload-Oxum: " + oxum + "\n"),
				"manifest-sha256.txt": encodeText(sampleDigest + "  data/" + test.sampleListed + "\r" + otherDigest + " data/" + test.otherListed + "\n"),

				"data/" + test.sampleName: "sample", "data/" + test.otherName: "other",
			})
			var problemCount atomic.Int64
			tree := testassert.RequireValue(ListTree(t.Context(), directory, func(string, error) { problemCount.Add(1) }))
			if err := cmp.Or(tree.AddBagManifests("", t.Errorf), tree.CheckContents(t.Context())); err != nil || problemCount.Load() != int64(expectedCount) {
				t.Errorf("the bag %+v with Payload-Oxum %s has the error %v and %d problems, expected %d", test, oxum, err, problemCount.Load(), expectedCount)
			}
		}
	}
}

func TestOneFileDoesNotAnswerForTwoPaths(t *testing.T) {
	manifest := testassert.RequireValue(parseManifest(t, "SUMS", sampleDigest+"  a \n"+sampleDigest+"  a\n"))
	if _, absent := manifest.MatchPaths([]string{"a"}); len(absent) != 1 || absent[0].Path != "a " {
		t.Errorf("the absent entries are %+v, expected the one with a space", absent)
	}
}

func TestInvalidListsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"\n":                             "lists no file",
		sampleDigest + "  a\nname,sum\n": "line 2",
		sampleDigest[1:] + "  a\n":       "63 digits",
		sampleDigest + "\n":              "line 1",
		"BLAKE2b (a) = " + sampleDigest:  "BLAKE2b",
	} {
		if _, err := parseManifest(t, "SUMS", text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("list %q has error %v, expected %q", text, err, expected)
		}
	}
}

func TestBagProblemsAreNamed(t *testing.T) {
	for expected, changes := range map[string]map[string]string{
		"":                 {"data/.attributes": "{}"},
		"have SHA-256":     {"data/a": "sampel"},
		"0 of the bag's 1": {"data/b": ""},
		"1 of the bag's 2": {"manifest-md5.txt": ""},
		"no regular file":  {"manifest-sha256.txt": sampleDigest + " data/a\n" + sampleDigest + " data/../../a\n"},
		"tagmanifest":      {"tagmanifest-sha256.txt": sampleDigest + " bag-info.txt\n"},
		"Payload-Oxum":     {"bag-info.txt": "Payload-Oxum: 6.2\n"},
		"BagIt-Version":    {"bagit.txt": ""},
		"expected the 32":  {"manifest-md5.txt": sampleDigest + " data/a\n"},
	} {
		files := map[string]string{
			"bagit.txt": "BagIt-Version: 1.0\r\n", "bag-info.txt": "Payload-Oxum: 6.1\n", "manifest-sha256.txt": sampleDigest + " data/a\n", "data/a": "sample",
		}
		maps.Copy(files, changes)
		var mutex sync.Mutex
		var problems string
		tree := testassert.RequireValue(ListTree(t.Context(), writeFiles(t, files), func(_ string, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			problems += err.Error()
		}))
		if err := tree.AddBagManifests(".attributes", t.Errorf); err != nil {
			problems += err.Error()
		}
		testassert.RequireNoError(t, tree.CheckContents(t.Context()))
		if !strings.Contains(problems, expected) || expected == "" && problems != "" {
			t.Errorf("a bag with %q has the problems %q, expected %q", changes, problems, expected)
		}
	}
}

const (
	attestationFixturePath = "testdata/attestation_v1.jsonl"
	fixtureFingerprint     = "d96f0aa8a8bf92c7d4261d814be233cc"
)

func TestAttestationSurvivesEditorsAndNoChange(t *testing.T) {
	text := string(testassert.RequireValue(os.ReadFile(attestationFixturePath)))
	lines := slices.Collect(strings.Lines(text))
	var indented bytes.Buffer
	for _, line := range lines {
		testassert.RequireNoError(t, json.Indent(&indented, []byte(line), "", "  "))
	}
	for _, equal := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n\r\n"), indented.String()} {
		attestation := testassert.RequireValue(parseManifest(t, "a", equal)).Attestation
		if attestation.CheckArchive(fixtureFingerprint) != nil || attestation.CheckArchive("00") == nil || attestation.DocumentCount != len(lines)-2 {
			t.Errorf("the attestation is %+v, expected archive %s", attestation, fixtureFingerprint)
		}
	}
	for name, changed := range map[string]string{
		"size":         strings.Replace(text, `"size":`, `"size":1`, 1),
		"repeated key": strings.Replace(text, `"size":`, `"size":7,"size":`, 1),
		"unknown key":  strings.Replace(text, `"size":`, `"note":"","size":`, 1),
		"omission":     strings.Replace(text, lines[1], "", 1),
		"truncation":   strings.Join(lines[:len(lines)-1], ""),
		"addition":     text + lines[1],
	} {
		if _, err := parseManifest(t, "a", changed); err == nil {
			t.Errorf("an attestation with a changed %s is valid, expected an error", name)
		}
	}
}

func TestAttesterCannotForgeADeposit(t *testing.T) {
	authority := testassert.RequireValue(identity.CreateAuthority())
	signer := testassert.RequireValue(identity.Load(testassert.RequireValue(authority.Issue(protocol.Caller{ID: 1, Role: protocol.RoleWriter}, time.Now()))))
	signed := &evidence.Evidence{Statement: evidence.Statement{Name: "letters/a", Size: 6}}
	evidence.NewArchive(signer.GetTrustAnchor()).SignStatements(signer, []*evidence.Evidence{signed})
	changed := *signed
	changed.SHA256[0]++
	for _, test := range []struct {
		evidence  *evidence.Evidence
		depositor protocol.PeerID
		isValid   bool
	}{{signed, 1, true}, {&changed, 0, true}, {signed, 2, false}, {&changed, 1, false}} {
		var builder AttestationBuilder
		builder.AddDocument(test.evidence, test.depositor)
		_, contents, err := builder.SignAttestation(signer, "letters/")
		testassert.RequireNoError(t, err)
		if _, err := parseManifest(t, "a", string(contents)); (err == nil) != test.isValid {
			t.Errorf("the attestation of %+v has error %v", test, err)
		}
	}
}

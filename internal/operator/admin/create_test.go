package admin

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"custody/internal/access/profile"
	"custody/internal/operator/roster"
	"custody/internal/storage/datadir"
	"custody/internal/storage/logstore"
	"custody/test/testassert"
)

// newTestSpec has 7 peers, of which the first two are on host0.
func newTestSpec() ArchiveSpec {
	spec := ArchiveSpec{GroupCount: 7}
	for index := range 7 {
		spec.BootstrapMembers = append(spec.BootstrapMembers, roster.BootstrapMember{Address: fmt.Sprintf("host%d:%d", index/2, 7100+index), Domain: "north"})
	}
	return spec
}

func createTestBundle(t testing.TB) (Layout, *Bundle) {
	layout, spec := Layout(t.TempDir()), newTestSpec()
	spec.WritesBundle = true
	_, err := CreateArchive(context.Background(), layout, spec)
	testassert.RequireNoError(t, err)
	bundle, err := ReadBundle(layout.GetBundlePath())
	testassert.RequireNoError(t, err)
	return layout, bundle
}

func countReplicas(t *testing.T, path string) int {
	t.Helper()
	directory, err := datadir.Open(path)
	testassert.RequireNoError(t, err)
	log, records, err := logstore.Open(directory.GetWitnessPath())
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, log.Close())
	return len(records)
}

func TestCreateArchiveWritesReplicasAndPrivateFiles(t *testing.T) {
	layout := Layout(filepath.Join(t.TempDir(), "archive"))
	ids, err := CreateArchive(t.Context(), layout, newTestSpec())
	testassert.RequireNoError(t, err)
	for index, id := range ids {
		directory, err := datadir.Open(layout.GetPeerDirectory(index))
		testassert.RequireNoError(t, err)
		if replicaCount := countReplicas(t, directory.Path); directory.Identity.ID != id || replicaCount != DefaultWitnessCount {
			t.Errorf("peer %d has ID %s and %d replicas, expected %s and %d", index, directory.Identity.ID, replicaCount, id, DefaultWitnessCount)
		}
	}
	for _, path := range []string{layout.GetAdminProfilePath(), layout.GetClientProfilePath(), layout.GetAuthorityPath()} {
		info, err := os.Stat(path)
		testassert.RequireNoError(t, err)
		if runtime.GOOS != "windows" && info.Mode() != secretFileMode {
			t.Errorf("%s has mode %s, expected %s", path, info.Mode(), secretFileMode)
		}
	}
	_, err = CreateArchive(t.Context(), layout, newTestSpec())
	testassert.RequireErrorText(t, err, "is not empty")
}

func TestCreateArchiveKeepsArchiveThatThePathDenotesIndirectly(t *testing.T) {
	for path, expected := range map[Layout]string{"": "path is empty", "absent/..": "is not empty"} {
		existing, _ := createTestBundle(t)
		t.Chdir(string(existing))
		_, err := CreateArchive(t.Context(), path, newTestSpec())
		requireArchiveFiles(t, existing, "admin.toml", "ca.key", "client.toml", "credentials.jsonl", "founders.bundle", "founders.keys")
		testassert.RequireErrorText(t, err, expected)
	}
}

func TestConcurrentCreateArchiveCallsLeaveOneArchive(t *testing.T) {
	layout := Layout(t.TempDir())
	var successCount atomic.Int64
	var calls sync.WaitGroup
	for range 4 {
		calls.Go(func() {
			_, err := CreateArchive(t.Context(), layout, newTestSpec())
			successCount.Add(int64(countIf(err == nil)))
		})
	}
	calls.Wait()
	if count := successCount.Load(); count != 1 {
		t.Errorf("%d calls succeeded, expected 1", count)
	}
	requireArchiveFiles(t, layout, "admin.toml", "ca.key", "client.toml", "credentials.jsonl", "peers")
}

func requireArchiveFiles(t *testing.T, layout Layout, expected ...string) {
	t.Helper()
	if names, err := fs.Glob(os.DirFS(string(layout)), "*"); err != nil || !slices.Equal(names, expected) {
		t.Fatalf("the archive has the files %q with error %v, expected %q", names, err, expected)
	}
}

func TestRenewPathKeepsKeysAtTheTargetOfASymbolicLink(t *testing.T) {
	layout, _ := createTestBundle(t)
	linkPath := filepath.Join(t.TempDir(), "link.toml")
	if err := os.Symlink(layout.GetAdminProfilePath(), linkPath); err != nil {
		testassert.SkipOutsideCI(t, "this account cannot create a symbolic link: %v", err)
	}
	original, err := profile.Load(linkPath)
	testassert.RequireNoError(t, err)
	issuer, err := LoadIssuer(original, layout.GetAuthorityPath())
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, issuer.RenewPath(linkPath))
	if _, err := os.Readlink(linkPath); err != nil {
		t.Errorf("the link was replaced by a copy of the keys: %v", err)
	}
	renewed, err := profile.Load(layout.GetAdminProfilePath())
	testassert.RequireNoError(t, err)
	if renewed.Credentials.Certificate == original.Credentials.Certificate {
		t.Error("the target of the link has its previous certificate")
	}
}

func TestCreateArchiveRefusesInvalidSpec(t *testing.T) {
	for expected, change := range map[string]func(*ArchiveSpec){
		"6 peers are too few":      func(spec *ArchiveSpec) { spec.BootstrapMembers = spec.BootstrapMembers[1:] },
		"witness count is 4":       func(spec *ArchiveSpec) { spec.WitnessCount = 4 },
		"group count is 100000":    func(spec *ArchiveSpec) { spec.GroupCount = 100000 },
		"epoch is -1ns, expected ": func(spec *ArchiveSpec) { spec.Epoch = -1 },
	} {
		spec := newTestSpec()
		change(&spec)
		_, err := CreateArchive(t.Context(), Layout(t.TempDir()), spec)
		testassert.RequireErrorText(t, err, expected)
	}
}

func TestBundleCreatesReplicasOnlyOnce(t *testing.T) {
	_, bundle := createTestBundle(t)
	machine, indexes := Layout(t.TempDir()), bundle.ListIndexesOnHost("host0")
	testassert.RequireErrorText(t, bundle.ProvideDataDirectories(t.Context(), machine, indexes, CreateNothing), "--rejoin")
	for range 2 {
		testassert.RequireNoError(t, bundle.ProvideDataDirectories(t.Context(), machine, indexes, CreateWithReplicas))
	}
	if existing, err := machine.ListPeerIndexes(); err != nil || !slices.Equal(existing, []int{0, 1}) {
		t.Fatalf("ListPeerIndexes = %v, %v; expected 0 and 1", existing, err)
	}
	testassert.RequireNoError(t, os.RemoveAll(machine.GetPeerDirectory(1)))
	testassert.RequireErrorText(t, bundle.ProvideDataDirectories(t.Context(), machine, indexes, CreateWithReplicas), "has vanished")
	testassert.RequireNoError(t, bundle.ProvideDataDirectories(t.Context(), machine, indexes, CreateWithoutReplicas))
	if kept, rejoined := countReplicas(t, machine.GetPeerDirectory(0)), countReplicas(t, machine.GetPeerDirectory(1)); kept == 0 || rejoined != 0 {
		t.Errorf("the kept directory has %d replicas and the recreated one %d, expected some and none", kept, rejoined)
	}
	_, foreign := createTestBundle(t)
	testassert.RequireErrorText(t, foreign.ProvideDataDirectories(t.Context(), machine, indexes, CreateWithReplicas), "belongs to peer")
}

func TestLoadIssuerRefusesKeyOfAnotherArchive(t *testing.T) {
	layout, _ := createTestBundle(t)
	foreign, _ := createTestBundle(t)
	operator, err := profile.Load(layout.GetAdminProfilePath())
	testassert.RequireNoError(t, err)
	_, err = LoadIssuer(operator, foreign.GetAuthorityPath())
	testassert.RequireErrorText(t, err, "does not belong to the profile's archive")
}

func FuzzParseBundle(f *testing.F) {
	layout, _ := createTestBundle(f)
	encoded, err := os.ReadFile(layout.GetBundlePath())
	testassert.RequireNoError(f, err)
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, input []byte) {
		if bundle, err := parseBundle(bytes.NewReader(input)); err == nil && len(bundle.ListIndexes()) == 0 {
			t.Error("a bundle without bootstrap members was accepted")
		}
	})
}

func TestOnlyTheDefaultWitnessCountFollowsThePeerCount(t *testing.T) {
	for _, testCase := range []struct {
		peerCount, witnessCount int
		expectedVoterCount      int
		allowsGrowth            bool
	}{{39, 0, 5, true}, {40, 0, 7, true}, {40, 5, 5, false}} {
		layout, spec := Layout(t.TempDir()), ArchiveSpec{GroupCount: 1, WitnessCount: testCase.witnessCount, WritesBundle: true}
		for index := range testCase.peerCount {
			spec.BootstrapMembers = append(spec.BootstrapMembers, roster.BootstrapMember{Address: fmt.Sprintf("host:%d", 7100+index)})
		}
		testassert.RequireValue(CreateArchive(t.Context(), layout, spec))
		table := testassert.RequireValue(ReadBundle(layout.GetBundlePath())).table
		if count := table.Routes.GetGroupConfig(0).CountVoters(); count != testCase.expectedVoterCount || table.Orders.AllowsGroupGrowth() != testCase.allowsGrowth {
			t.Errorf("%+v: the group has %d voters, and growth is %t", testCase, count, table.Orders.AllowsGroupGrowth())
		}
	}
}

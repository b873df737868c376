package datadir

import (
	"encoding/hex"
	"os"
	"reflect"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

const generationsFixture = "4347454e0193919401030204919305cf000006000000000191930708c2c292020c63"

func TestGenerationsSurviveDamageToEitherFile(t *testing.T) {
	locked, err := (&Directory{Path: t.TempDir()}).Lock()
	testassert.RequireNoError(t, err)
	defer locked.Close()
	expectLoaded := func(expected protocol.SavedGenerations) {
		t.Helper()
		if loaded, _ := locked.LoadGenerations(); !reflect.DeepEqual(protocol.Encode(&loaded), protocol.Encode(&expected)) {
			t.Fatalf("LoadGenerations = %+v, expected %+v", loaded, expected)
		}
	}
	expectLoaded(protocol.SavedGenerations{})
	saved := protocol.SavedGenerations{
		Claims: []protocol.GenerationClaim{{Group: 1, Generation: 3, Replaced: 2, Claimant: 4}},
		Fences: []protocol.GroupConfig{{Group: 5, Position: protocol.NewPosition(6, 1), Members: []protocol.Member{{Peer: 7, Replica: 8}}}},
	}
	testassert.RequireNoError(t, locked.SaveGenerations(&saved))
	flipBit := func(name string) {
		contents, err := os.ReadFile(locked.getFilePath(name))
		testassert.RequireNoError(t, err)
		if actual := hex.EncodeToString(contents); actual != generationsFixture {
			t.Fatalf("%s holds %s, expected the fixture", name, actual)
		}
		contents[len(contents)/2] ^= 1
		testassert.RequireNoError(t, os.WriteFile(locked.getFilePath(name), contents, fileMode))
	}
	for _, name := range generationsFileNames {
		flipBit(name)
		expectLoaded(saved)
		testassert.RequireNoError(t, os.Remove(locked.getFilePath(name)))
		expectLoaded(saved)
	}
	for _, name := range generationsFileNames {
		flipBit(name)
	}
	for range 2 {
		expectLoaded(protocol.SavedGenerations{HasLostClaims: true})
	}
}

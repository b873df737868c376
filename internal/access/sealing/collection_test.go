package sealing

import (
	"bytes"
	"encoding/json"
	"math"
	"os"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

var collectionPlaintext = []byte("testimony")

func sealInCollection(t testing.TB, keyring *Keyring) []byte {
	t.Helper()
	return sealObject(t, mustSucceed(NewCollectionKeys(keyring)), testName, collectionPlaintext, Attributes{ModifiedAt: testTime})
}

func expectOpenCode(t *testing.T, keyring *Keyring, sealed []byte, expected protocol.Code) {
	t.Helper()
	plaintext, err := openObject(mustSucceed(NewCollectionKeys(keyring)), testName, sealed)
	testassert.RequireCode(t, err, expected)
	if err == nil && !bytes.Equal(plaintext, collectionPlaintext) {
		t.Fatalf("plaintext is %q, expected %q", plaintext, collectionPlaintext)
	}
}

func newTestKeyring(newest KeyGeneration) *Keyring {
	return RootKey(generateKey()).DeriveKeyring(7, "letters", newest)
}

func TestDepositorWritesAndCannotRead(t *testing.T) {
	reader := newTestKeyring(1)
	depositor := reader.GetDepositorKeyring()
	sealed := sealInCollection(t, depositor)
	expectOpenCode(t, reader, sealed, protocol.CodeOK)
	expectOpenCode(t, depositor, sealed, protocol.CodeDenied)
	expectOpenCode(t, depositor, sealInCollection(t, reader), protocol.CodeDenied)
}

func TestEarlierKeyringOpensOnlyTheNamesOfLaterVersions(t *testing.T) {
	root := RootKey(generateKey())
	stolen, current := root.DeriveKeyring(7, "letters", 1), root.DeriveKeyring(7, "letters", 2)
	earlierObject := sealInCollection(t, stolen)
	laterObject := sealInCollection(t, current.GetDepositorKeyring())
	expectOpenCode(t, current, earlierObject, protocol.CodeOK)
	expectOpenCode(t, current, laterObject, protocol.CodeOK)
	expectOpenCode(t, stolen, laterObject, protocol.CodeDenied)

	// The refusal must come from the keys, and not only from their number.
	stolen.Generations[0].Generation = 2
	expectOpenCode(t, stolen, laterObject, protocol.CodeCorrupt)
	currentKeys, stolenKeys := mustSucceed(NewCollectionKeys(current)), mustSucceed(NewCollectionKeys(stolen))
	id := stolenKeys.GetObjectID(testName)
	header := mustSucceed(currentKeys.ReadHeader(id, bytes.NewReader(laterObject)))
	_, err := stolenKeys.OpenAttributes(id, header.SealedAttributes)
	testassert.RequireCode(t, err, protocol.CodeCorrupt)
	if name, err := stolenKeys.OpenName(header.Name); name != testName {
		t.Errorf("name is %q with error %v, expected %q", name, err, testName)
	}
	if generation, _, _ := CutKeyGeneration(header.SealedAttributes); generation != 2 {
		t.Errorf("the attributes name key generation %d, expected 2", generation)
	}
}

func TestCollectionsAndTheArchiveShareNoKey(t *testing.T) {
	root := RootKey(generateKey())
	first, second := root.DeriveKeyring(7, "letters", 1), root.DeriveKeyring(8, "photos", 1)
	// Even equal secrets derive different keys for an archive and a collection.
	allKeys := []*Keys{mustSucceed(NewCollectionKeys(first)), mustSucceed(NewCollectionKeys(second)), mustSucceed(NewKeys(first.NamingKey))}
	for _, owner := range allKeys {
		id, sealed := owner.GetObjectID(testName), sealObject(t, owner, testName, collectionPlaintext, Attributes{})
		header := mustSucceed(owner.ReadHeader(id, bytes.NewReader(sealed)))
		for _, other := range allKeys {
			if other == owner {
				continue
			}
			_, headerErr := other.ReadHeader(id, bytes.NewReader(sealed))
			_, attributesErr := other.OpenAttributes(id, header.SealedAttributes)
			_, nameErr := other.OpenName(header.Name)
			for _, err := range []error{headerErr, attributesErr, nameErr} {
				testassert.RequireCode(t, err, protocol.CodeCorrupt)
			}
			if other.GetObjectID(testName) == id {
				t.Errorf("two keys give %q the object ID %s", testName, id)
			}
		}
	}
}

func TestCollectionHeaderAuthenticatesEachByteAndItsObject(t *testing.T) {
	keyring := newTestKeyring(2)
	keys, sealed := mustSucceed(NewCollectionKeys(keyring)), sealInCollection(t, keyring)
	for index := range sealed {
		for _, mask := range []byte{1, 3} { // The second turns generation 2 into 1.
			sealed[index] ^= mask
			if _, err := openObject(keys, testName, sealed); err == nil {
				t.Fatalf("the object opens with byte %d changed by %d", index, mask)
			}
			sealed[index] ^= mask
		}
		_, err := openObject(keys, testName, sealed[:index])
		testassert.RequireCode(t, err, protocol.CodeCorrupt)
	}
	_, err := openObject(keys, testName+"2", sealed)
	testassert.RequireCode(t, err, protocol.CodeCorrupt)
}

func TestInvalidKeyringIsRefused(t *testing.T) {
	for expected, alter := range map[string]func(*Keyring){
		"naming key has 0 bytes":     func(r *Keyring) { r.NamingKey = nil },
		"no key generation":          func(r *Keyring) { r.Generations = nil },
		"generation 0 follows 0":     func(r *Keyring) { r.Generations[0].Generation = 0 },
		"generation 1 follows 1":     func(r *Keyring) { r.Generations = append(r.Generations, r.Generations[0]) },
		"attributes key has 0 bytes": func(r *Keyring) { r.Generations[0].AttributesKey = nil },
		"public key: ":               func(r *Keyring) { r.Generations[0].PublicKey = []byte{1} },
		"private key: ":              func(r *Keyring) { r.Generations[0].PrivateKey = []byte{1} },
		"does not belong": func(r *Keyring) {
			r.Generations[0].PublicKey = newTestKeyring(1).GetDepositorKeyring().Generations[0].PublicKey
		},
	} {
		keyring := newTestKeyring(1)
		alter(keyring)
		_, err := NewCollectionKeys(keyring)
		testassert.RequireErrorText(t, err, expected)
	}
}

func TestGrantOpensOnlyForItsCredential(t *testing.T) {
	root, owner := RootKey(generateKey()), protocol.Caller{ID: 1, Role: protocol.RoleReader, Collections: protocol.NewScope(7)}
	keyring, key := root.DeriveKeyring(7, "letters", math.MaxUint8), GrantKey(generateKey())
	grant := key.SealKeyring(owner.ID, keyring)
	expectOpenCode(t, mustSucceed(key.OpenKeyring(grant)), sealInCollection(t, keyring), protocol.CodeOK)
	if _, err := GrantKey(generateKey()).OpenKeyring(grant); err == nil {
		t.Error("another credential opens the grant")
	}
	registered := root.SealGrantKey(owner, key)
	if opened, err := root.OpenGrantKey(owner, registered); !bytes.Equal(opened, key) {
		t.Errorf("the registered key does not open: %v", err)
	}
	for _, forged := range []protocol.Caller{{ID: 2, Role: owner.Role, Collections: owner.Collections}, {ID: 1, Role: protocol.RoleAdministrator}} {
		if _, err := root.OpenGrantKey(forged, registered); err == nil {
			t.Errorf("the key of %+v is accepted for %+v", owner, forged)
		}
	}
}

// The object in the fixture was sealed under generation 2. Every later release must derive its keys, and open it.
func TestCollectionFormatVector(t *testing.T) {
	var vector struct {
		Root       RootKey
		SealedName protocol.SealedName
		Object     []byte
	}
	testassert.RequireNoError(t, json.Unmarshal(mustSucceed(os.ReadFile("testdata/vector_v2.json")), &vector))
	keyring := vector.Root.DeriveKeyring(7, "letters", 2)
	expectOpenCode(t, keyring, vector.Object, protocol.CodeOK)
	if actual := mustSucceed(NewCollectionKeys(keyring)).SealName(testName); !bytes.Equal(actual, vector.SealedName) {
		t.Errorf("sealed name is %x, expected %x", actual, vector.SealedName)
	}
}

// BenchmarkHeader shows what the public key adds to a store and to a read.
func BenchmarkHeader(b *testing.B) {
	for name, keys := range map[string]*Keys{"archive": newTestKeys(0), "collection": mustSucceed(NewCollectionKeys(newTestKeyring(1)))} {
		id, sealed := keys.GetObjectID(testName), sealObject(b, keys, testName, nil, Attributes{})
		b.Run(name+"/seal", func(b *testing.B) {
			for b.Loop() {
				sealObject(b, keys, testName, nil, Attributes{})
			}
		})
		b.Run(name+"/open", func(b *testing.B) {
			for b.Loop() {
				mustSucceed(keys.ReadHeader(id, bytes.NewReader(sealed)))
			}
		})
	}
}

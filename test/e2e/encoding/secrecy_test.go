package encoding

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/network/session"
	"custody/internal/parity"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// evidence is what a party has obtained. The procedure below knows no stored format but that of the parity itself.
type evidence struct {
	objects    map[protocol.ObjectID][]byte
	sealingKey []byte
	// files may have member keys at any offset.
	files []byte
}

// recovery is what the evidence reveals of one document.
type recovery struct {
	// sealedByteCount counts the sealed bytes that some decoding has at their offsets, in runs that are too long for chance.
	sealedByteCount int
	contents        []byte
	memberKeys      []protocol.MemberKey
}

func applyKeystream(key protocol.MemberKey, input []byte) []byte {
	output := make([]byte, len(input))
	cipher.NewCTR(testassert.RequireValue(aes.NewCipher(key[:])), make([]byte, aes.BlockSize)).XORKeyStream(output, input)
	return output
}

// decodeColumns returns every object, and the columns of each stripe for each number of columns and pieces that it may have.
// The 8 or more parity objects of a complete stripe determine its columns by themselves.
func (e evidence) decodeColumns() (columns [][]byte) {
	stripes := map[protocol.StripeID][]protocol.ObjectID{}
	for id, contents := range e.objects {
		if columns = append(columns, contents); id.IsParity() {
			stripes[id.GetStripe()] = append(stripes[id.GetStripe()], id)
		}
	}
	var key protocol.MemberKey // Decoding applies its keystream, and applyKeystream removes that again.
	for _, rows := range stripes {
		stripe := &parity.Stripe{Length: int64(len(e.objects[rows[0]]))}
		for slot := range protocol.Slot(min(len(rows), protocol.MaxColumnCount)) {
			// One further byte keeps the reader from comparing a digest.
			stripe.Columns = append(stripe.Columns, parity.Column{Slot: slot, Key: &key, Size: stripe.Length + 1})
			var decoded [][]byte
			for index := 0; len(stripe.Columns) >= protocol.MinColumnCount && index < len(stripe.Columns); index++ {
				decoded = append(decoded, applyKeystream(key, e.decodeColumn(*stripe, protocol.Slot(index), rows)))
			}
			for pieceCount := 1; pieceCount <= protocol.MinColumnCount; pieceCount++ {
				for pieces := range slices.Chunk(decoded, pieceCount) {
					columns = append(columns, joinPieces(pieces))
				}
			}
		}
	}
	return columns
}

func joinPieces(pieces [][]byte) (joined []byte) {
	for index := range pieces[0] {
		for _, piece := range pieces {
			joined = append(joined, piece[index])
		}
	}
	return joined
}

func (e evidence) decodeColumn(stripe parity.Stripe, slot protocol.Slot, rows []protocol.ObjectID) []byte {
	var sources []parity.Source
	for _, id := range rows[:len(stripe.Columns)] {
		sources = append(sources, parity.Source{Shard: parity.GetShard(id), Reader: bytes.NewReader(e.objects[id])})
	}
	stripe.Length++
	return testassert.RequireValue(io.ReadAll(testassert.RequireValue(parity.NewMemberReader(&stripe, slot, sources, 0, stripe.Length-1))))
}

// indexKeys returns each candidate for a member key by the first block of its keystream.
func (e evidence) indexKeys() map[[aes.BlockSize]byte]protocol.MemberKey {
	var key protocol.MemberKey
	candidates := slices.Concat(key[:], e.sealingKey, e.files)
	keys := map[[aes.BlockSize]byte]protocol.MemberKey{}
	for offset := range len(candidates) - len(key) + 1 {
		key = protocol.MemberKey(candidates[offset:])
		keys[[aes.BlockSize]byte(applyKeystream(key, make([]byte, aes.BlockSize)))] = key
	}
	return keys
}

// recoverDocuments tries each column as it is, and under each candidate key. It uses the true sealed bytes to recognize a success.
func (e evidence) recoverDocuments(sealed map[protocol.ObjectID][]byte) map[protocol.ObjectID]*recovery {
	const runLength = 8
	columns, memberKeys, results := e.decodeColumns(), e.indexKeys(), map[protocol.ObjectID]*recovery{}
	keys := testassert.RequireValue(sealing.NewKeys(e.sealingKey))
	for id, expected := range sealed {
		result := &recovery{}
		results[id] = result
		for _, column := range columns {
			var block [aes.BlockSize]byte
			subtle.XORBytes(block[:], column[:len(block)], expected)
			if key, isFound := memberKeys[block]; isFound {
				column, result.memberKeys = applyKeystream(key, column), append(result.memberKeys, key)
			}
			// The first run is mostly the format version and lengths, so it can equal that of another document by chance.
			for offset := runLength; offset+runLength <= min(len(column), len(expected)); offset += runLength {
				if bytes.Equal(column[offset:][:runLength], expected[offset:][:runLength]) {
					result.sealedByteCount += runLength
				}
			}
			source := bytes.NewReader(column[:min(len(column), len(expected))])
			if header, err := keys.ReadHeader(id, source); err == nil {
				result.contents, _ = io.ReadAll(header.NewReader(source, 0, header.Attributes.Size))
			}
		}
	}
	return results
}

// readFiles concatenates the regular files below each of paths.
func readFiles(t *testing.T, paths ...string) (contents []byte) {
	for _, root := range paths {
		testassert.RequireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				contents = append(contents, testassert.RequireValue(os.ReadFile(path))...)
			}
			return err
		}))
	}
	return contents
}

func (a archive) getSealingKey() []byte {
	return testassert.RequireValue(profile.Load(a.GetClientProfilePath())).SealingKey
}

// readWitnessLog returns the part of a peer's disk that has its groups' ledgers. The peer must not be running.
func (a archive) readWitnessLog(peer *testcluster.Peer) []byte {
	return readFiles(a.t, testassert.RequireValue(datadir.Open(peer.DataDirectory)).GetWitnessPath())
}

// storeUnevenDocuments gives the longest member of a stripe a tail beside which the others are padding, and one document a stripe of its own.
// Each has its own bucket, because the sealed bytes of names in one bucket begin alike.
func (a archive) storeUnevenDocuments() testcluster.Documents {
	documents := testcluster.Documents{"lone/secret": harness.GenerateSeededBytes(100, 60_000)}
	for index := range 24 {
		documents[fmt.Sprintf("bucket%d/secret", index)] = harness.GenerateSeededBytes(byte(index), int64(3000+20*index))
	}
	a.PutDocuments(documents)
	a.waitForProtection()
	return documents
}

func selectObjects(objects map[protocol.ObjectID][]byte, kind protocol.ObjectKind) map[protocol.ObjectID][]byte {
	selected := maps.Clone(objects)
	maps.DeleteFunc(selected, func(id protocol.ObjectID, _ []byte) bool { return id.GetKind() != kind })
	return selected
}

func TestParityAndTheSealingKeyRevealNoByteOfADocument(t *testing.T) {
	t.Parallel()
	a := startArchive(t, getArchiveOptions())
	documents := a.storeUnevenDocuments()
	objects, witness := a.readLiveObjects(), a.GetLeader(0)
	witness.Kill()
	sealed := selectObjects(objects, protocol.KindDocument)
	found := evidence{objects: selectObjects(objects, protocol.KindParity), sealingKey: a.getSealingKey()}
	withoutKeys := found.recoverDocuments(sealed)
	found.files = a.readWitnessLog(witness)
	withKeys := found.recoverDocuments(sealed)
	for name, contents := range documents {
		id := a.Client.GetObjectID(name)
		if result := withoutKeys[id]; result.sealedByteCount > 0 || result.contents != nil {
			t.Errorf("the parity reveals %d sealed bytes and %d bytes of %s", result.sealedByteCount, len(result.contents), name)
		}
		if !bytes.Equal(withKeys[id].contents, contents) {
			t.Errorf("the control, which also has a witness's disk, does not recover %s", name)
		}
	}
}

func TestMemberKeysReachOnlyTheDisksOfWitnesses(t *testing.T) {
	t.Parallel()
	options := getArchiveOptions()
	options.ConfigurePeers = func(peers []*testcluster.Peer) {
		for _, peer := range peers {
			peer.Arguments = append(peer.Arguments, "--log-level", "debug")
		}
	}
	a := startArchive(t, options)
	witnesses, holders := a.GetWitnesses(0), harness.ListNonWitnesses(a.Cluster)
	documents := a.storeUnevenDocuments()
	// An encoder that rebuilds a document has all keys of its stripe, and decodes the other members.
	harness.DestroyPeers(a.Cluster, a.GetHolder("bucket0/secret"))
	a.waitForProtection()
	objects := a.readLiveObjects()
	harness.KillEachPeer(a.GetPeers())
	found := evidence{objects: selectObjects(objects, protocol.KindParity), sealingKey: a.getSealingKey()}
	for _, witness := range witnesses {
		found.files = append(found.files, a.readWitnessLog(witness)...)
	}
	sealed := selectObjects(objects, protocol.KindDocument)
	results := found.recoverDocuments(sealed)
	for _, peer := range a.GetPeers() {
		files := readFiles(t, peer.LogPath)
		if slices.Contains(holders, peer) {
			files = append(files, readFiles(t, peer.DataDirectory)...)
		}
		for name := range documents {
			id := a.Client.GetObjectID(name)
			if len(results[id].memberKeys) == 0 {
				t.Fatalf("the control finds no key of %s on the disks of the witnesses", name)
			}
			secrets := [][]byte{sealed[id][len(sealed[id])-32:]}
			for _, key := range results[id].memberKeys {
				secrets = append(secrets, key[:])
			}
			if slices.ContainsFunc(secrets, func(secret []byte) bool { return containsSecret(files, secret) }) {
				t.Errorf("the files of peer %s have a member key or sealed bytes of %s", peer.ID, name)
			}
		}
	}
}

// containsSecret also looks for the forms in which a log could print it.
func containsSecret(files, secret []byte) bool {
	forms := []string{string(secret), fmt.Sprintf("%x", secret), strings.Trim(fmt.Sprintf("%d", secret), "[]"), base64.RawStdEncoding.EncodeToString(secret[:30])}
	return slices.ContainsFunc(forms, func(form string) bool { return bytes.Contains(files, []byte(form)) })
}

func TestVanishedWitnessRevealsNoDocumentADayAfterItsDelete(t *testing.T) {
	t.Parallel()
	options := getArchiveOptions()
	options.Epoch = time.Second
	const epochsPerDay = 144 // At the default epoch.
	scaledDay := epochsPerDay * options.Epoch
	a := startArchive(t, options)
	documents := a.storeUnevenDocuments()
	witness := a.GetLeader(0)
	witness.Kill()
	found := evidence{objects: a.readLiveObjects(), sealingKey: a.getSealingKey(), files: a.readWitnessLog(witness)}
	deleted, sealed := []string{"bucket0/secret", "bucket23/secret", "lone/secret"}, map[protocol.ObjectID][]byte{}
	for _, name := range deleted {
		id := a.Client.GetObjectID(name)
		sealed[id] = found.objects[id]
		delete(found.objects, id)
	}
	before := found.recoverDocuments(sealed)
	var oldStripes []protocol.StripeID
	for _, name := range deleted {
		id := a.Client.GetObjectID(name)
		if !bytes.Equal(before[id].contents, documents[name]) {
			t.Fatalf("the control, before the delete and without the document's own copy, does not recover %s", name)
		}
		for _, layout := range testassert.RequireValue(session.CallGroup[*protocol.ObjectStripes](t.Context(), a.Admin.GetSession(), 0, &protocol.GetStripes{Object: id})).Stripes {
			oldStripes = append(oldStripes, layout.ID)
		}
		testassert.RequireNoError(t, a.Client.Delete(t.Context(), name, client.DeleteOptions{}))
		delete(documents, name)
	}
	a.ResumeRotation()
	time.Sleep(scaledDay)

	found.objects = a.readLiveObjects()
	for id, result := range found.recoverDocuments(sealed) {
		if result.sealedByteCount > 0 || result.contents != nil {
			t.Errorf("%s after its delete, %d sealed bytes of object %s are recovered", scaledDay, result.sealedByteCount, id)
		}
	}
	// Together with the columns of the live members, even one such object could be enough.
	for id := range selectObjects(found.objects, protocol.KindParity) {
		if slices.Contains(oldStripes, id.GetStripe()) {
			t.Errorf("parity object %s of a stripe with a deleted member still exists", id)
		}
	}
	a.PauseRotation()
	a.waitForProtection()
	a.ExpectDocuments(documents)
}

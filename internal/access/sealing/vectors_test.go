package sealing

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"custody/internal/protocol"
)

// formatVector is an object sealed under the key 00 01 ... 1f. Every later release must open it.
type formatVector struct {
	Name             string            `json:"name"`
	Plaintext        string            `json:"plaintext"`
	RepeatCount      int               `json:"repeat_count"`
	Attributes       Attributes        `json:"attributes"` // Without the fields that derive from the plaintext.
	ObjectID         protocol.ObjectID `json:"object_id"`
	SealedName       string            `json:"sealed_name"`
	SealedAttributes string            `json:"sealed_attributes"`
	File             string            `json:"file"`
}

func TestFormatVectors(t *testing.T) {
	var vectors []formatVector
	if err := json.Unmarshal(mustSucceed(os.ReadFile("testdata/vectors_v1.json")), &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("read %d vectors with error %v", len(vectors), err)
	}
	for _, vector := range vectors {
		t.Run(vector.File, func(t *testing.T) { checkVector(t, newTestKeys(0), vector) })
	}
}

func checkVector(t *testing.T, keys *Keys, vector formatVector) {
	plaintext := bytes.Repeat([]byte(vector.Plaintext), vector.RepeatCount)
	attributes := vector.Attributes
	attributes.Size, attributes.MD5 = int64(len(plaintext)), md5.Sum(plaintext)
	attributes.Fingerprint = mustSucceed(keys.ComputeFingerprint(bytes.NewReader(plaintext), nil))

	if id := keys.GetObjectID(vector.Name); id != vector.ObjectID {
		t.Errorf("object ID is %s, expected %s", id, vector.ObjectID)
	}
	if sealed := hex.EncodeToString(keys.SealName(vector.Name)); sealed != vector.SealedName {
		t.Errorf("sealed name is %s, expected %s", sealed, vector.SealedName)
	}
	if sealed := hex.EncodeToString(mustSucceed(keys.SealAttributes(vector.ObjectID, &attributes))); sealed != vector.SealedAttributes {
		t.Errorf("sealed attributes are %s, expected %s", sealed, vector.SealedAttributes)
	}
	sealed := mustSucceed(os.ReadFile(filepath.Join("testdata", vector.File)))
	if actual, err := openObject(keys, vector.Name, sealed); err != nil || !bytes.Equal(actual, plaintext) {
		t.Fatalf("read %d bytes with error %v, expected the %d bytes of the vector", len(actual), err, len(plaintext))
	}
	header := mustSucceed(keys.ReadHeader(vector.ObjectID, bytes.NewReader(sealed)))
	if !reflect.DeepEqual(header.Attributes, attributes) {
		t.Errorf("attributes are %+v, expected %+v", header.Attributes, attributes)
	}
}

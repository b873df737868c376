package sealing

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"time"

	"custody/internal/protocol"
)

// Fingerprint is a truncated keyed hash of a document's contents. Unlike MD5 it has no public collisions.
type Fingerprint [8]byte

// Attributes describes one version of a document.
type Attributes struct {
	Size        int64 // Length of the plaintext in bytes.
	MD5         [md5.Size]byte
	Fingerprint Fingerprint
	ModifiedAt  time.Time // Stored with a precision of 1 ms.
	// CustomETag replaces the MD5 as the entity tag, as for a multipart upload. It has no quotes.
	CustomETag  string
	ContentType string
	Metadata    map[string]string // Defined by the user.
	Checksums   map[string]string // Value by algorithm name. The values are stored, not verified.
	// Link is zero unless the document is stored in chunks. It is authenticated, and not encrypted.
	Link protocol.ManifestLink
	// KeyGeneration is that under which the version is sealed, or 0 outside a collection. A store ignores it.
	KeyGeneration KeyGeneration
	// HasEvidence means that a trailer with a signature follows the body, so that no holder can strip it unnoticed. It does not mean that the signature is valid.
	HasEvidence bool
	// BagDigest identifies the BagIt bag whose bagit.txt this is, so that the store of that name decides between two bags. It is otherwise empty.
	BagDigest string
}

// The range of ModifiedAt is that of RFC 3339. Any other stored time reads as the nearest limit, so that it breaks no listing.
var (
	minModifiedAt = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	maxModifiedAt = time.Date(9999, time.December, 31, 23, 59, 59, 999e6, time.UTC)
)

// GetETag returns the entity tag without quotes: CustomETag if it is set, and otherwise the hexadecimal MD5.
func (a *Attributes) GetETag() string {
	if a.CustomETag != "" {
		return a.CustomETag
	}
	return hex.EncodeToString(a.MD5[:])
}

// IsOfOtherBag is false if the document or the caller has no BagDigest.
func (a *Attributes) IsOfOtherBag(bagDigest string) bool {
	return a.BagDigest != "" && bagDigest != "" && a.BagDigest != bagDigest
}

// SealAttributes encrypts attributes and binds them to an object. It refuses a result above MaxAttributesSize.
func (k *Keys) SealAttributes(id protocol.ObjectID, attributes *Attributes) ([]byte, error) {
	return k.getLatest().sealAttributes(id, attributes)
}

func (k *Keys) sealAttributes(id protocol.ObjectID, attributes *Attributes) ([]byte, error) {
	if k.denial != nil {
		return nil, k.denial
	}
	if modifiedAt := attributes.ModifiedAt; modifiedAt.Before(minModifiedAt) || modifiedAt.After(maxModifiedAt) {
		return nil, protocol.NewError(protocol.CodeInvalid, "ModifiedAt is in the year %d, expected 0 to 9999", modifiedAt.Year())
	}
	keys, prefix := k.getNewestGeneration(), append(attributes.Link.AppendTo(nil), k.formatVersion)
	if k.formatVersion == collectionFormatVersion {
		prefix = append(binary.BigEndian.AppendUint16(prefix, uint16(keys.generation)), k.ComputeDepositTag(id, attributes)...)
	}
	ciphertext := mustSucceed(keys.attributesCipher.EncryptDeterministically(encodeAttributes(attributes), attributes.Link.AppendTo(id[:])))
	if size := len(prefix) + len(ciphertext); size > protocol.MaxAttributesSize {
		return nil, protocol.NewError(protocol.CodeInvalid,
			"the attributes need %d bytes, expected at most %d: shorten the metadata", size, protocol.MaxAttributesSize)
	}
	return slices.Concat(prefix, ciphertext), nil
}

// ModificationTimeKey is the metadata key under which import and rclone store the modification time of a file.
const ModificationTimeKey = "mtime"

// ComputeDepositTag covers the contents, the content type, BagDigest, and the metadata without ModificationTimeKey. A depositor gets only
// this part of a record's attributes, so it can recognize a document that it has stored before, and learns nothing about any other.
func (k *Keys) ComputeDepositTag(id protocol.ObjectID, attributes *Attributes) []byte {
	metadata := maps.Clone(attributes.Metadata)
	delete(metadata, ModificationTimeKey)
	return k.hashDeposit(id, attributes, metadata, attributes.BagDigest)
}

// MatchDepositTag reports whether tag is that of a document with attributes. That document may lack a BagDigest,
// and the tags of release ba9d0474 also cover ModificationTimeKey.
func (k *Keys) MatchDepositTag(id protocol.ObjectID, attributes Attributes, tag []byte) bool {
	if bytes.Equal(tag, k.ComputeDepositTag(id, &attributes)) {
		return true
	}
	attributes.BagDigest = ""
	return bytes.Equal(tag, k.ComputeDepositTag(id, &attributes)) || bytes.Equal(tag, k.hashDeposit(id, &attributes, attributes.Metadata, ""))
}

func (k *Keys) hashDeposit(id protocol.ObjectID, attributes *Attributes, metadata map[string]string, bagDigest string) []byte {
	mac := k.identifierHashes.acquireHash()
	defer k.identifierHashes.releaseHash(mac)
	// No name begins with this byte, which is not UTF-8.
	mac.Write(appendMap(appendField(slices.Concat([]byte{0xff}, id[:], attributes.Fingerprint[:]), tagContentType, "", attributes.ContentType), tagMetadata, metadata))
	if bagDigest != "" {
		mac.Write(appendField(nil, tagBagDigest, "", bagDigest))
	}
	return mac.Sum(nil)[:protocol.DepositTagSize]
}

// CutKeyGeneration splits sealed attributes. It needs no key, so a witness can refuse a store under an outdated generation.
func CutKeyGeneration(sealed []byte) (generation KeyGeneration, ciphertext []byte, isValid bool) {
	_, sealed = protocol.CutManifestLink(sealed)
	switch {
	case len(sealed) >= 1 && sealed[0] == archiveFormatVersion:
		return 0, sealed[1:], true
	case len(sealed) >= protocol.ClearAttributesSize && sealed[0] == collectionFormatVersion:
		return protocol.GetKeyGeneration(sealed), sealed[protocol.ClearAttributesSize:], true
	}
	return 0, nil, false
}

// OpenAttributes reverses SealAttributes. Its errors have CodeCorrupt, or CodeDenied for a key generation that k lacks.
func (k *Keys) OpenAttributes(id protocol.ObjectID, sealed []byte) (Attributes, error) {
	keys, ciphertext, err := k.findGeneration(id, sealed)
	if err != nil {
		return Attributes{}, err
	}
	link, _ := protocol.CutManifestLink(sealed)
	encoded, err := keys.attributesCipher.DecryptDeterministically(ciphertext, link.AppendTo(id[:]))
	if err != nil {
		return Attributes{}, newCorruptError("the attributes of object %s are damaged, or the profile has another sealing key", id)
	}
	attributes, err := decodeAttributes(encoded)
	if err != nil {
		return Attributes{}, newCorruptError("the attributes of object %s: %v", id, err)
	}
	attributes.Link, attributes.KeyGeneration = link, keys.generation
	return attributes, nil
}

// fieldTag starts an optional field, which is followed by a key and a value. An absent field takes no space.
type fieldTag byte

const (
	tagCustomETag fieldTag = iota + 1
	tagContentType
	tagMetadata
	tagChecksum
	tagEvidence
	tagBagDigest
)

func encodeAttributes(a *Attributes) []byte {
	encoded := append(append(make([]byte, 0, 128), a.MD5[:]...), a.Fingerprint[:]...)
	encoded = binary.AppendUvarint(encoded, uint64(a.Size))
	encoded = binary.AppendUvarint(encoded, uint64(a.ModifiedAt.UnixMilli()))
	if a.CustomETag != "" {
		encoded = appendField(encoded, tagCustomETag, "", a.CustomETag)
	}
	if a.ContentType != "" {
		encoded = appendField(encoded, tagContentType, "", a.ContentType)
	}
	if a.BagDigest != "" {
		encoded = appendField(encoded, tagBagDigest, "", a.BagDigest)
	}
	if a.HasEvidence {
		encoded = appendField(encoded, tagEvidence, "", "")
	}
	return appendMap(appendMap(encoded, tagMetadata, a.Metadata), tagChecksum, a.Checksums)
}

func appendMap(encoded []byte, tag fieldTag, entries map[string]string) []byte {
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		encoded = appendField(encoded, tag, key, entries[key])
	}
	return encoded
}

func appendField(encoded []byte, tag fieldTag, key, value string) []byte {
	encoded = append(encoded, byte(tag))
	encoded = append(binary.AppendUvarint(encoded, uint64(len(key))), key...)
	return append(binary.AppendUvarint(encoded, uint64(len(value))), value...)
}

// decodeAttributes ignores fields with an unknown tag, so that a later release can add some.
func decodeAttributes(encoded []byte) (Attributes, error) {
	var a Attributes
	decoder := fieldDecoder{rest: encoded}
	copy(a.MD5[:], decoder.readBytes(md5.Size))
	copy(a.Fingerprint[:], decoder.readBytes(uint64(len(a.Fingerprint))))
	size := decoder.readNumber()
	a.Size, a.ModifiedAt = int64(size), time.UnixMilli(min(max(int64(decoder.readNumber()), minModifiedAt.UnixMilli()), maxModifiedAt.UnixMilli())).UTC()
	for len(decoder.rest) > 0 {
		tag, key, value := fieldTag(decoder.readBytes(1)[0]), decoder.readString(), decoder.readString()
		switch tag {
		case tagCustomETag:
			a.CustomETag = value
		case tagContentType:
			a.ContentType = value
		case tagMetadata:
			a.Metadata = addEntry(a.Metadata, key, value)
		case tagChecksum:
			a.Checksums = addEntry(a.Checksums, key, value)
		case tagEvidence:
			a.HasEvidence = true
		case tagBagDigest:
			a.BagDigest = value
		}
	}
	if decoder.isTruncated || size > protocol.MaxLargeDocumentSize {
		return Attributes{}, errors.New("a field is truncated or out of range")
	}
	return a, nil
}

func addEntry(entries map[string]string, key, value string) map[string]string {
	if entries == nil {
		entries = map[string]string{}
	}
	entries[key] = value
	return entries
}

// fieldDecoder consumes a buffer. After a read past the end, every read returns a zero value.
type fieldDecoder struct {
	rest        []byte
	isTruncated bool
}

func (d *fieldDecoder) readBytes(count uint64) []byte {
	if count > uint64(len(d.rest)) {
		d.rest, d.isTruncated = nil, true
		return nil
	}
	field := d.rest[:count]
	d.rest = d.rest[count:]
	return field
}

func (d *fieldDecoder) readNumber() uint64 {
	value, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.rest, d.isTruncated = nil, true
		return 0
	}
	d.rest = d.rest[size:]
	return value
}

func (d *fieldDecoder) readString() string { return string(d.readBytes(d.readNumber())) }

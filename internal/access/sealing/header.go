package sealing

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"custody/internal/protocol"
)

const (
	preambleSize            = 5 // The format version and the two lengths.
	contentKeySize          = 32
	symmetricWrappedKeySize = tagSize + contentKeySize
	// MaxHeaderSize is the largest header of a sealed object, in bytes.
	MaxHeaderSize = preambleSize + protocol.MaxSealedNameSize + protocol.MaxAttributesSize + publicWrappedKeySize
)

func (k *Keys) getWrappedKeySize() int {
	if k.formatVersion == collectionFormatVersion {
		return publicWrappedKeySize
	}
	return symmetricWrappedKeySize
}

// Header is the authenticated start of a sealed object.
type Header struct {
	Name             protocol.SealedName
	SealedAttributes []byte
	Attributes       Attributes

	encoded       []byte
	contentKey    []byte
	trailerCipher *subtle.AESSIV
}

// GetBytes returns the encoded header, which precedes the body. The caller must not modify it.
func (h *Header) GetBytes() []byte { return h.encoded }

// ReplaceAttributes returns a header for the same body as header. A rotation must not use it: whoever has opened header retains the content key.
func (k *Keys) ReplaceAttributes(id protocol.ObjectID, header *Header, attributes *Attributes) (*Header, error) {
	return k.sealHeader(id, header.Name, attributes, header.contentKey)
}

func (k *Keys) sealHeader(id protocol.ObjectID, name protocol.SealedName, attributes *Attributes, contentKey []byte) (*Header, error) {
	k = k.getLatest()
	sealedAttributes, err := k.sealAttributes(id, attributes)
	if err != nil {
		return nil, err
	}
	encoded := append(make([]byte, 0, preambleSize+len(name)+len(sealedAttributes)+k.getWrappedKeySize()), k.formatVersion)
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(name)))
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(sealedAttributes)))
	encoded = append(append(encoded, name...), sealedAttributes...)
	wrappedKey, err := k.getNewestGeneration().wrapper.wrapKey(contentKey, slices.Concat(id[:], encoded))
	if err != nil {
		return nil, err
	}
	header := &Header{Name: name, SealedAttributes: sealedAttributes, Attributes: *attributes, encoded: append(encoded, wrappedKey...), contentKey: contentKey}
	header.Attributes.KeyGeneration, header.trailerCipher = k.GetGeneration(), k.getNewestGeneration().trailerCipher
	return header, nil
}

// ReadHeader consumes exactly the header of a sealed object, and verifies that it belongs to id.
// Errors of source are returned unchanged; a truncated or damaged header has CodeCorrupt, and one whose key k lacks has CodeDenied.
func (k *Keys) ReadHeader(id protocol.ObjectID, source io.Reader) (*Header, error) {
	if k.denial != nil {
		return nil, k.denial
	}
	preamble := make([]byte, preambleSize)
	if _, err := io.ReadFull(source, preamble); err != nil {
		return nil, classifyReadError(err)
	}
	if preamble[0] != k.formatVersion {
		return nil, newCorruptError("object %s has format version %d, expected %d", id, preamble[0], k.formatVersion)
	}
	nameEnd := preambleSize + int(binary.BigEndian.Uint16(preamble[1:]))
	attributesEnd := nameEnd + int(binary.BigEndian.Uint16(preamble[3:]))
	encoded := make([]byte, attributesEnd+k.getWrappedKeySize())
	if _, err := io.ReadFull(source, encoded[copy(encoded, preamble):]); err != nil {
		return nil, classifyReadError(err)
	}
	keys, _, err := k.findGeneration(id, encoded[nameEnd:attributesEnd])
	if err != nil {
		return nil, err
	}
	contentKey, err := keys.wrapper.unwrapKey(encoded[attributesEnd:], slices.Concat(id[:], encoded[:attributesEnd]))
	if errors.Is(err, errWriteOnly) {
		return nil, err
	} else if err != nil {
		return nil, newCorruptError("the header of object %s is damaged, or belongs to another object or sealing key", id)
	}
	header := &Header{
		Name: encoded[preambleSize:nameEnd:nameEnd], SealedAttributes: encoded[nameEnd:attributesEnd:attributesEnd],
		encoded: encoded, contentKey: contentKey, trailerCipher: keys.trailerCipher,
	}
	if header.Attributes, err = k.OpenAttributes(id, header.SealedAttributes); err != nil {
		return nil, err
	}
	return header, nil
}

// classifyReadError reports the early end of a sealed object as corruption.
func classifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newCorruptError("the sealed object is truncated")
	}
	return err
}

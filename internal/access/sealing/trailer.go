package sealing

import "slices"

// MaxTrailerSize bounds the sealed evidence that follows the body, in bytes.
const MaxTrailerSize = 4 << 10

// GetTrailerOffset returns the end of the body within the sealed object.
func (h *Header) GetTrailerOffset() int64 {
	return int64(len(h.encoded)) + GetBodySize(h.GetPlaintextSize())
}

// SealTrailer encrypts evidence under the key generation of h, and binds it to the attributes, and so to the object.
func (h *Header) SealTrailer(evidence []byte) []byte {
	return mustSucceed(h.trailerCipher.EncryptDeterministically(evidence, slices.Clip(h.SealedAttributes)))
}

// OpenTrailer reverses SealTrailer. Its error has CodeCorrupt.
func (h *Header) OpenTrailer(trailer []byte) ([]byte, error) {
	evidence, err := h.trailerCipher.DecryptDeterministically(trailer, slices.Clip(h.SealedAttributes))
	if err != nil {
		return nil, newCorruptError("the sealed evidence is damaged or truncated")
	}
	return evidence, nil
}

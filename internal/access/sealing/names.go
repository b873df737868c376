package sealing

import (
	"strings"

	"custody/internal/protocol"
)

// Separator divides a name into segments.
const Separator = "/"

// SealName encrypts each segment of a name. A segment is bound to the synthetic IV of its
// parent, and so to its whole path: equal segments under different parents differ.
// The result for "a/b" is a prefix of the result for every name that starts with "a/b/".
func (k *Keys) SealName(name string) protocol.SealedName {
	sealed := make(protocol.SealedName, 0, len(name)+(strings.Count(name, Separator)+1)*(2+tagSize))
	var parentTag []byte
	for segment := range strings.SplitSeq(name, Separator) {
		ciphertext := mustSucceed(k.nameCipher.EncryptDeterministically([]byte(segment), parentTag))
		sealed, parentTag = sealed.AppendSegment(ciphertext), ciphertext[:tagSize]
	}
	return sealed
}

// OpenName reverses SealName. Its errors have CodeCorrupt, or are that of CheckAccess.
func (k *Keys) OpenName(sealed protocol.SealedName) (string, error) {
	if k.denial != nil {
		return "", k.denial
	}
	var name strings.Builder
	name.Grow(len(sealed))
	var parentTag []byte
	for index := 0; index == 0 || len(sealed) > 0; index++ {
		ciphertext, rest, found := sealed.CutSegment()
		if !found {
			return "", newCorruptError("segment %d of a sealed name is truncated", index)
		}
		segment, err := k.nameCipher.DecryptDeterministically(ciphertext, parentTag)
		if err != nil {
			return "", newCorruptError("segment %d of a sealed name is damaged, or the profile has another sealing key", index)
		}
		if index > 0 {
			name.WriteString(Separator)
		}
		name.Write(segment)
		sealed, parentTag = rest, ciphertext[:tagSize]
	}
	return name.String(), nil
}

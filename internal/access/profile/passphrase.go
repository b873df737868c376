package profile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"unicode/utf8"

	"filippo.io/age"
	"filippo.io/age/armor"

	"custody/internal/base/textfile"
	"custody/internal/protocol"
)

const (
	// MinPassphraseLength is the smallest number of characters in a new passphrase.
	MinPassphraseLength = 12
	maxPlaintextSize    = 1 << 30
)

// ErrPassphraseRequired is returned by Load for a protected profile.
var ErrPassphraseRequired = errors.New("the profile has a passphrase")

// ValidatePassphrase checks a new passphrase.
func ValidatePassphrase(passphrase string) error {
	if length := utf8.RuneCountInString(passphrase); length < MinPassphraseLength {
		return protocol.NewError(protocol.CodeInvalid, "the passphrase has %d characters, expected at least %d", length, MinPassphraseLength)
	}
	// Nobody could type such a passphrase. A file in UTF-16 without a byte order mark yields NUL characters.
	if !utf8.ValidString(passphrase) || strings.ContainsAny(passphrase, "\x00\r\uFFFD") {
		return protocol.NewError(protocol.CodeInvalid, "the passphrase is not one line of UTF-8 text: save its file as UTF-8")
	}
	return nil
}

// EncryptText returns an ASCII-armored age file with a scrypt recipient.
func EncryptText(plaintext []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	armored := armor.NewWriter(&file)
	encrypted, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = encrypted.Write(plaintext)
	err = errors.Join(err, encrypted.Close(), armored.Close())
	return file.Bytes(), err
}

// DecryptText reverses EncryptText.
func DecryptText(armored, passphrase string) ([]byte, error) {
	key, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	decrypted, err := age.Decrypt(armor.NewReader(strings.NewReader(armored)), key)
	if errors.Is(err, age.ErrIncorrectIdentity) {
		return nil, errors.New("the passphrase is wrong")
	}
	var plaintext []byte
	if err == nil {
		plaintext, err = io.ReadAll(io.LimitReader(decrypted, maxPlaintextSize))
	}
	if err != nil {
		return nil, fmt.Errorf("it is damaged, or was not written by custody: %w", err)
	}
	return plaintext, nil
}

// decryptedFiles has the result for each protected profile that this process has read, by the hash of the file and its passphrase.
// scrypt takes a second and 256 MiB, and a command reads its profile several times.
var decryptedFiles sync.Map

// unlockText returns the contents of a profile file and its passphrase, which is empty if it has none.
func unlockText(file []byte, getPassphrase func() (string, error)) (text []byte, passphrase string, err error) {
	armored, err := textfile.DecodeText(file)
	if err != nil || !bytes.HasPrefix(bytes.TrimSpace(armored), []byte(armor.Header)) {
		return file, "", nil // Parse reports the error.
	}
	if getPassphrase == nil {
		return nil, "", ErrPassphraseRequired
	}
	if passphrase, err = getPassphrase(); err != nil {
		return nil, "", err
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q%s", passphrase, armored))
	decrypt, _ := decryptedFiles.LoadOrStore(key, sync.OnceValues(func() ([]byte, error) { return DecryptText(string(armored), passphrase) }))
	text, err = decrypt.(func() ([]byte, error))()
	return text, passphrase, err
}

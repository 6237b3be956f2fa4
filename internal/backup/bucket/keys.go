package bucket

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"filippo.io/age"
)

// ageMagic begins everything that age has encrypted.
const ageMagic = "age-encryption.org/"

// ErrNoIdentity refuses to read what is encrypted, without a key.
var ErrNoIdentity = errors.New("it is encrypted: give --identity, with the file that has the private key")

// ErrNotEncrypted refuses what is in the clear to a reader that has a key. Whoever can write to the bucket could have made it.
var ErrNotEncrypted = errors.New("it is not encrypted, so anyone who can write there could have made it: to read it anyway, give --allow-unencrypted")

// Keys encrypt to some public keys, and decrypt with some private ones. The zero value leaves data in the clear.
type Keys struct {
	// AllowUnencrypted has Decrypt pass on what is in the clear, even if there are private keys.
	AllowUnencrypted bool

	recipients []age.Recipient
	identities []age.Identity
	publicKeys []string // the text of the recipients
}

// NewKeys takes public keys as age-keygen prints them, and the path of a file that it has written, or "".
func NewKeys(recipients []string, identityFile string) (k Keys, err error) {
	for _, text := range recipients {
		parsed, err := age.ParseRecipients(strings.NewReader(text)) //nolint:staticcheck // The operator chooses between X25519 and post-quantum keys.
		if err != nil {                                             // The library's error may quote the text, which may be a private key.
			return Keys{}, errors.New("--encrypt-to takes a public key of age, in full, as `age-keygen -y FILE` prints it")
		}
		k.recipients = append(k.recipients, parsed...)
		k.publicKeys = append(k.publicKeys, strings.TrimSpace(text))
	}
	if identityFile == "" {
		return k, k.Encrypt(io.Discard, func(io.Writer) error { return nil }) // Some kinds of key cannot be used together.
	}
	file, err := os.Open(identityFile)
	if err != nil {
		return Keys{}, fmt.Errorf("--identity: %w", err)
	}
	defer file.Close()
	if k.identities, err = age.ParseIdentities(file); err != nil {
		return Keys{}, fmt.Errorf("--identity: %s: %w", identityFile, err)
	}
	return k, nil
}

// Digest identifies the set of public keys, which may be empty.
func (k Keys) Digest() []byte {
	sum := sha256.Sum256([]byte(strings.Join(slices.Compact(slices.Sorted(slices.Values(k.publicKeys))), "\n")))
	return sum[:]
}

// TakesUnencrypted reports whether data in the clear may be read.
func (k Keys) TakesUnencrypted() bool { return len(k.identities) == 0 || k.AllowUnencrypted }

// Encrypt passes on to out all that write writes.
func (k Keys) Encrypt(out io.Writer, write func(io.Writer) error) error {
	if len(k.recipients) == 0 {
		return write(out)
	}
	encrypted, err := age.Encrypt(out, k.recipients...)
	if err != nil {
		return err
	}
	if err := write(encrypted); err != nil {
		return err
	}
	return encrypted.Close()
}

// Decrypt undoes Encrypt. What is in the clear is passed on only if TakesUnencrypted.
func (k Keys) Decrypt(in io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(in)
	start, err := buffered.Peek(len(ageMagic))
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case string(start) != ageMagic && k.TakesUnencrypted():
		return buffered, nil
	case string(start) != ageMagic:
		return nil, ErrNotEncrypted
	case len(k.identities) == 0:
		return nil, ErrNoIdentity
	}
	plain, err := age.Decrypt(buffered, k.identities...)
	if err != nil {
		return nil, fmt.Errorf("it cannot be decrypted with --identity: %w", err)
	}
	return plain, nil
}

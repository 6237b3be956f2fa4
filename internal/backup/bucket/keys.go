package bucket

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"
)

// ageMagic begins everything that age has encrypted.
const ageMagic = "age-encryption.org/"

// ErrNoIdentity refuses to read what is encrypted, without a key.
var ErrNoIdentity = errors.New("it is encrypted: give --identity, with the file that has the private key")

// Keys encrypt to some public keys, and decrypt with some private ones. The zero value leaves data in the clear.
type Keys struct {
	recipients []age.Recipient
	identities []age.Identity
}

// NewKeys takes public keys as age-keygen prints them, and the path of a file that it has written, or "".
func NewKeys(recipients []string, identityFile string) (k Keys, err error) {
	for _, text := range recipients {
		parsed, err := age.ParseRecipients(strings.NewReader(text)) //nolint:staticcheck // The operator chooses between X25519 and post-quantum keys.
		if err != nil {                                             // The library's error may quote the text, which may be a private key.
			return Keys{}, errors.New("--encrypt-to takes a public key of age, in full, as `age-keygen -y FILE` prints it")
		}
		k.recipients = append(k.recipients, parsed...)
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

// Decrypt undoes Encrypt, whether or not that had any keys.
func (k Keys) Decrypt(in io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(in)
	start, err := buffered.Peek(len(ageMagic))
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case string(start) != ageMagic:
		return buffered, nil
	case len(k.identities) == 0:
		return nil, ErrNoIdentity
	}
	plain, err := age.Decrypt(buffered, k.identities...)
	if err != nil {
		return nil, fmt.Errorf("it cannot be decrypted with --identity: %w", err)
	}
	return plain, nil
}

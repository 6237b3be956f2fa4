package api

import (
	"crypto/sha256"
	"fmt"
)

// FolderProofName is the name of the empty file by which a caller proves that it can write to a replica's data folder.
// The caller makes the file, and sends the secret. To see the name is of no use to anyone else.
func FolderProofName(secret []byte) string { return fmt.Sprintf("proof-%x", sha256.Sum256(secret)) }

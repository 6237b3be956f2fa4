package node

import (
	"os"
	"path/filepath"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
)

// checkFolderProof returns an error unless whoever knows the secret has written to the data folder.
// Unlike a password, that still tells an operator from a stranger when the users were lost with the disks.
func (n *node) checkFolderProof(secret []byte) error {
	if _, err := os.Lstat(filepath.Join(n.cfg.DataDir, api.FolderProofName(secret))); err != nil {
		return status.Error(codes.PermissionDenied, "steadyhand: the caller has not proved its access to this replica's data folder")
	}
	return nil
}

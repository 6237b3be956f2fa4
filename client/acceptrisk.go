package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quarrystone/steadyhand/api"
)

// AcceptRisk gives the replica at endpoint the operator's word that the members now present may
// elect a leader, although a missing or emptied one may have held the only copy of a write. It
// fails unless the cluster is waiting for just that. The caller must be able to write to that replica's
// data folder, where an empty file proves for the length of the call that it is the operator. tlsConfig may be nil.
func AcceptRisk(ctx context.Context, endpoint string, tlsConfig *tls.Config) error {
	return AcceptRiskAs(ctx, endpoint, tlsConfig, "", "")
}

// AcceptRiskAs is AcceptRisk by a user, who logs in at that replica.
func AcceptRiskAs(ctx context.Context, endpoint string, tlsConfig *tls.Config, user, password string) error {
	status, err := InspectAs(ctx, endpoint, tlsConfig, user, password)
	if err != nil {
		return err
	}
	return AcceptRiskIn(ctx, endpoint, status.DataDir, tlsConfig, user, password)
}

// AcceptRiskIn is AcceptRiskAs for a caller that has the replica's data folder at a path of its own.
// With no path it proves nothing, and gets the replica's reason for refusing.
func AcceptRiskIn(ctx context.Context, endpoint, dataDir string, tlsConfig *tls.Config, user, password string) error {
	token, err := logInAt(ctx, endpoint, tlsConfig, user, password)
	if err != nil {
		return err
	}
	secret := []byte(rand.Text())
	if dataDir != "" {
		proof := filepath.Join(dataDir, api.FolderProofName(secret))
		if err := os.WriteFile(proof, nil, 0o600); err != nil {
			return fmt.Errorf("proving access to the data folder: %w", err)
		}
		defer os.Remove(proof)
	}
	_, err = ask(ctx, endpoint, tlsConfig, api.Kind_KIND_ACCEPT_RISK, &api.Command{Credential: token, Body: secret})
	return err
}

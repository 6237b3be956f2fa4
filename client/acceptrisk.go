package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// startingCheckTime is the longest that AcceptRisk waits for missing members to answer.
const startingCheckTime = 2 * time.Second

// AcceptRisk gives the replica at endpoint the operator's word that the members now present may
// elect a leader, although a missing or emptied one may have held the only copy of a write. It
// fails unless the cluster is waiting for just that, or while a missing voter is seen to be starting. The caller must
// be able to write to that replica's data folder, where an empty file proves for the length of the call
// that it is the operator. tlsConfig may be nil.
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
	return AcceptRiskWithBump(ctx, endpoint, dataDir, tlsConfig, user, password, 0)
}

// AcceptRiskWithBump is AcceptRiskIn, but raises the revision by exactly bump unless that is zero. The caller must see that
// it covers every revision that clients have seen. If the first leader stops at once, the revision still jumps to the clock.
func AcceptRiskWithBump(ctx context.Context, endpoint, dataDir string, tlsConfig *tls.Config, user, password string, bump int64) error {
	token, err := logInAt(ctx, endpoint, tlsConfig, user, password)
	if err != nil {
		return err
	}
	status, err := InspectAs(ctx, endpoint, tlsConfig, user, password)
	if err != nil {
		return err
	}
	wait := startingCheckTime
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/2)
	}
	checking, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if err := CheckNoVoterIsStarting(checking, nil, tlsConfig, status); err != nil {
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
	_, err = askWith(ctx, endpoint, tlsConfig, api.Kind_KIND_ACCEPT_RISK, &api.Request{Command: &api.Command{Credential: token, Body: secret}, ExactBump: bump})
	return err
}

// CheckNoVoterIsStarting returns an error if a voter that the known statuses name is running, but has yet to load its data folder.
// To its peers it is missing, so it is asked directly, at its client URLs and at any further endpoints. It knows no users
// yet, and says why it waits to anyone. One that has not answered when ctx ends is missing indeed.
func CheckNoVoterIsStarting(ctx context.Context, further []string, tlsConfig *tls.Config, known ...*api.Status) error {
	endpoints, voters := slices.Clone(further), map[uint64]string{}
	var cluster uint64
	for _, s := range known {
		for _, m := range s.GetMembers() {
			if !m.Learner {
				cluster, voters[m.Id], endpoints = s.ClusterId, m.Name, append(endpoints, m.ClientUrls...)
			}
		}
	}
	slices.Sort(endpoints)
	endpoints = slices.Compact(endpoints)
	statuses := make(chan *api.Status, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			s, _ := Inspect(ctx, endpoint, tlsConfig)
			statuses <- s
		}()
	}
	for range endpoints {
		s := <-statuses
		if name, votes := voters[s.GetMemberId()]; votes && s.ClusterId == cluster && strings.HasPrefix(s.Waiting, api.Starting) {
			return fmt.Errorf("%s is running, but has not joined the others yet (%s), and may hold writes that they lack: "+
				"wait for it, or stop it to go on without it", name, s.Waiting)
		}
	}
	return nil
}

package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/peer"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

const (
	inquiryTimeout = 2 * time.Second
	inquireEvery   = time.Second // at most
)

// witnesses are the other members that the flags name. A data folder says who its replica is, whatever
// the flags say, and only the witnesses' answers can show it to be the wrong one. Their silence shows nothing.
type witnesses struct {
	flags   *cluster
	ownURLs []string
	dataDir string
	inquire func(ctx context.Context, addresses []string) (*wire.Hello, error)

	doubted atomic.Bool // another cluster has called
	refusal chan error
}

func (s *setup) newWitnesses() *witnesses {
	return &witnesses{
		flags: s.flags, ownURLs: s.cfg.ownPeerURLs(s.flags), dataDir: s.cfg.DataDir,
		inquire: peer.New(peer.Config{Secure: s.keys.dialPeer, Log: s.cfg.Log}).Inquire,
		refusal: make(chan error, 1),
	}
}

// check returns an error if the witnesses count this replica as a member of another cluster than the folder's.
// Of a cluster that has run, it takes more of them than are of the folder's. Of one that has only
// been restored it takes most of them, so that one member restored by mistake stops nobody.
func (w *witnesses) check(ctx context.Context, folderCluster uint64) error {
	if folderCluster == w.flags.id {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, inquiryTimeout)
	defer cancel()
	answers, asked := w.ask(ctx), len(w.flags.roster.Members)-1
	var claimant uint64
	var agreeing, running, restored int
	for range asked {
		switch answer := <-answers; {
		case answer.GetClusterId() == folderCluster:
			agreeing++
		case !w.isListedIn(answer.GetRoster()):
		case answer.Roster.Version > members.Founders:
			claimant = answer.ClusterId
			running++
		case answer.Restored && answer.ClusterId == w.flags.id:
			claimant = answer.ClusterId
			restored++
		}
		if 2*agreeing >= asked {
			return nil
		}
	}
	if running <= agreeing && 2*(running+restored) <= asked {
		return nil
	}
	return fmt.Errorf("data folder %s: %w, %x, while the members in --initial-cluster count this replica as one of cluster %x; "+
		"correct the flags, or start on an empty folder", w.dataDir, datadir.ErrOtherCluster, folderCluster, claimant)
}

// A witnessReply is a witness's answer, or else nil and the reason.
type witnessReply struct {
	*wire.Hello
	name string
	err  error
}

// ask yields one reply for each witness.
func (w *witnesses) ask(ctx context.Context) <-chan witnessReply {
	answers := make(chan witnessReply, len(w.flags.roster.Members))
	for _, m := range w.flags.roster.Members {
		if m.Id != w.flags.self {
			go func() {
				answer, err := w.inquire(ctx, addressesOf(m.PeerUrls))
				answers <- witnessReply{answer, m.Name, err}
			}()
		}
	}
	return answers
}

func (w *witnesses) isListedIn(roster *wire.Roster) bool {
	return slices.ContainsFunc(roster.GetMembers(), func(m *wire.Member) bool { return shareAddress(m.PeerUrls, w.ownURLs) })
}

// doubt has watch ask again.
func (w *witnesses) doubt() { w.doubted.Store(true) }

// watch checks the folder after each doubt, since the witnesses may have been down at the start.
func (w *witnesses) watch(ctx context.Context, folderCluster uint64) {
	ticker := time.NewTicker(inquireEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if !w.doubted.Swap(false) {
			continue
		}
		if err := w.check(ctx, folderCluster); err != nil {
			w.refusal <- err
			return
		}
	}
}

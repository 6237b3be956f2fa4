package lab

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// leaderPatience is how long a fault waits for the cluster to have a leader.
	leaderPatience = 10 * time.Second
	// askPatience is how long one round of questions waits for the replicas that do not answer.
	askPatience = time.Second
)

// leader returns the position of the replica that leads, or -1 if none does for a long time.
//
// A slow leader turns etcd's clients away, this one included, so any replica's word counts. A
// majority includes one that voted in the latest term, so that many answers end a round. Machines
// can still disagree if the leader changes as they ask, which their logs then show.
func (p *patient) leader(ctx context.Context) (position int, term uint64) {
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	for ctx.Err() == nil {
		latest := p.latestStatus(ctx, len(p.Load.Endpoints)/2+1)
		if latest != nil && latest.Leader != 0 {
			position, known := p.positionOf(ctx, latest.Leader)
			if known {
				return position, latest.RaftTerm
			}
		}
		waitUntil(ctx, time.Now().Add(askAhead/5))
	}
	return -1, 0
}

// latestStatus asks every replica, and returns the answer of the highest term once it has enough of
// them or has waited too long. It returns nil if there is none. It notes the ID of each that answers.
func (p *patient) latestStatus(ctx context.Context, enough int) (latest *clientv3.StatusResponse) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	type answer struct {
		position int
		status   *clientv3.StatusResponse
		err      error
	}
	answers := make(chan answer, len(p.Load.Endpoints))
	for i, endpoint := range p.Load.Endpoints {
		go func() {
			status, err := p.cli.Status(ctx, endpoint)
			answers <- answer{i, status, err}
		}()
	}
	for left := len(p.Load.Endpoints); left > 0 && enough > 0; left-- {
		a := <-answers
		if a.err != nil {
			continue
		}
		enough--
		p.positions[a.status.Header.GetMemberId()] = a.position
		later := latest == nil || a.status.RaftTerm > latest.RaftTerm
		if later || a.status.RaftTerm == latest.RaftTerm && latest.Leader == 0 {
			latest = a.status
		}
	}
	return latest
}

// positionOf finds a member among the endpoints: by an answer that it once gave, or else by its URLs.
func (p *patient) positionOf(ctx context.Context, id uint64) (position int, known bool) {
	position, known = p.positions[id]
	if known {
		return position, true
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	list, err := p.cli.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return -1, false
	}
	for _, member := range list.Members {
		advertised := func(url string) bool { return slices.Contains(member.ClientURLs, url) }
		position = slices.IndexFunc(p.Load.Endpoints, advertised)
		if member.ID == id && position >= 0 {
			return position, true
		}
	}
	return -1, false
}

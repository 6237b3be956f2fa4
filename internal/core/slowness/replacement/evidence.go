package replacement

import (
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/core/slowness/failover"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

// judgeLeader asks the policy, and remembers any reason that it gives.
func (r *Replacer) judgeLeader() failover.Reason {
	v := &r.view
	if v.Leader == raft.None {
		return failover.None
	}
	r.followOverload()
	evidence := r.evidence()
	r.reason = r.policy.Decide(evidence, v.Now)
	r.silence = evidence.Silence
	r.judgedIn = 0
	if r.reason != failover.None {
		r.leader = v.Leader
		r.judgedIn = v.Term
	} else if evidence.Silence > 0 {
		r.due(v.Now + r.policy.SilenceLimit(evidence) - evidence.Silence)
	}
	return r.reason
}

// evidence is what is known against the leader, less what another leader would not cure.
func (r *Replacer) evidence() failover.Evidence {
	h, leader, now := r.cfg.Health, r.view.Leader, r.view.Now
	e := failover.Evidence{
		Silence:           h.Silence(leader, now),
		NormalPause:       max(h.NormalPause(now), h.LinkPause(leader)),
		RarePause:         h.RarePause(leader, now),
		DistanceAllowance: h.LeaderAllowance(),
		Slow:              h.Accused(leader),
		Gross:             h.Gross(leader, now),
		RulesOutPause:     h.Verdict(leader).RulesOutPause(),
		Relapsed:          h.Relapsed(leader),
		Starved:           h.Starved(leader) || h.Verdict(leader).Resource == health.Narrowed && h.Narrow(leader),
		Lossy:             h.Lossy(leader, now),
		Reply:             h.Reply(leader, now),
		LongWrite:         r.view.LongWrite,
		NoLongWrite:       r.view.NoLongWrite,
	}
	e.SlowFor, _ = h.SlowPeriod(leader, now)
	if !e.NoLongWrite {
		e.LongWritePause = h.NormalPause(now)
	}
	if h.AtSharedLimit(leader) || r.ExcusedByOverload() {
		// The verdict still moves clients off its link, but the next leader's would be as full.
		e.Slow = false
	}
	if e.LongWrite && h.AllNarrow(leader) {
		// The write would only begin again, and take as long. Packets to the followers take turns meanwhile.
		e.Slow = false
		e.NormalPause = max(e.NormalPause, health.Freshness)
	}
	if r.view.Role != raft.StateLeader && !h.SyncsPromptly(r.cfg.Self, now) {
		// An election that needs this replica's vote would wait for its disk, and that for longer than most pauses.
		e.NormalPause = max(e.NormalPause, r.view.DiskDelay)
	}
	return e
}

// accountForChanges charges the budget for a leader that the policy wanted gone, and later tells
// the policy what came of it. A change that an operator asked for is free.
func (r *Replacer) accountForChanges() {
	v, h := &r.view, r.cfg.Health
	if v.Leader == raft.None {
		return
	}
	if r.judgedIn != 0 && r.judgedIn < v.Term {
		r.judgedIn = 0
		if r.leader != v.Leader {
			r.deposed = r.leader
			r.policy.Changed(v.Now)
		}
	}
	outcome, judged := r.policy.Review(h.Accused(r.deposed), h.Accused(v.Leader), v.Now)
	if judged && v.Role == raft.StateLeader {
		r.cfg.Log.Info("reviewed the change of leader", "former", r.cfg.Name(r.deposed), "outcome", outcome.String())
	}
}

// LogReason tells the operator why the latest order to campaign or hand over was given.
func (r *Replacer) LogReason() {
	leader, resource, evidence := r.cfg.Self, health.Network, "some of its links are slow"
	if r.view.Role != raft.StateLeader || r.reason != failover.None {
		leader = r.leader
		resource, evidence = r.charge()
	}
	r.cfg.Log.Info("replacing the leader",
		"leader", r.cfg.Name(leader), "term", r.view.Term, "resource", resource.String(), "evidence", evidence)
}

// charge is what the policy held against the leader.
func (r *Replacer) charge() (health.Resource, string) {
	verdict := r.cfg.Health.Verdict(r.leader)
	resource, evidence := verdict.Resource, verdict.Evidence()
	// With no verdict and no reason of its own, this replica has joined others that found the leader silent.
	joined := r.judgedIn == r.view.Term && resource == health.None
	if r.reason == failover.Silent || joined {
		resource = health.Silent
		evidence = "overdue by " + latency.Text(r.silence)
		if normalPause := r.cfg.Health.NormalPause(r.view.Now); r.silence > normalPause {
			evidence += ", where its peers pause for up to " + latency.Text(normalPause)
		} else if r.reason != failover.Silent {
			evidence = "other replicas have found it silent"
		}
	}
	return resource, evidence
}

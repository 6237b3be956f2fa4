package node

import (
	"context"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/observe/explain"
	"github.com/quarrystone/steadyhand/internal/observe/spans"
)

// Explaining says what a replica or a relay tells of slow calls.
type Explaining struct {
	WarnAfter time.Duration
	Tracing   spans.Config
}

// startObserver adds the flags to an observer's configuration, and runs it until stop is called.
func (c *Config) startObserver(own explain.Config) (_ *explain.Observer, stop func(), err error) {
	own.Log, own.WarnAfter = c.Log, c.Explaining.WarnAfter
	if own.Spans, err = spans.New(c.Explaining.Tracing, c.Log); err != nil {
		return nil, nil, err
	}
	observer := explain.New(own)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		observer.Run(ctx)
		own.Spans.Close()
	}()
	return observer, func() { cancel(); <-stopped }, nil
}

// explaining is a replica's part of that configuration.
func (n *node) explaining() explain.Config {
	return explain.Config{
		Members:  n.memberNames,
		UserName: func(id uint32) []byte { return n.auth.Load().UserByID(id).Name() },
		Annotate: n.annotateSecond,
	}
}

func (n *node) memberNames() (names []string) {
	status, _ := n.Status()
	for _, m := range status.Members {
		names = append(names, status.Label(m.ID))
	}
	return names
}

// slowCalls has keys and names, so its caller must withhold those.
func (n *node) slowCalls() *api.Activity {
	calls := &api.Activity{Member: n.cfg.Name}
	n.observer.AddSlow(calls, 0)
	return calls
}

func (n *node) annotateSecond(s *api.Second) {
	status, _ := n.Status()
	if status.Leader != 0 {
		s.Leader = status.Label(status.Leader)
	}
	for _, m := range status.Members {
		if m.Slow != "" {
			s.SlowMembers = append(s.SlowMembers, status.Label(m.ID)+" ("+m.Slow+")")
		}
	}
	vitals := selfIn(status).Vitals
	s.SyncP99, s.LoopDelay = vitals.GetSyncP99(), vitals.GetLoopDelay()
}

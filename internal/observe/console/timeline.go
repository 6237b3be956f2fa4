package console

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

const (
	maxEvents = 100 // the oldest makes way
	// settleMillis is how long a verdict's line follows its evidence. The first is only what
	// crossed a threshold, and a stopped processor looks like a slow network until it wakes.
	settleMillis = 2000
	// An election or other wait that is over within briefMillis is shown only by its result.
	briefMillis = 750
)

// An event is a line of the timeline.
type event struct {
	At       int64  `json:"at"`
	Kind     string `json:"kind"` // slow, healthy, leader, leaderless, waiting, swap or note
	Text     string `json:"text"`
	Member   string `json:"member,omitempty"`
	Resource string `json:"resource,omitempty"` // of a verdict
	Until    int64  `json:"until,omitempty"`    // when a verdict ended, if it has
}

// A timeline turns a series of reports into what changed between them.
type timeline struct {
	events []event

	leader     string // the latest known
	term       uint64
	ledAt      int64
	leaderless bool
	waits      map[string]wait // by member
	swaps      []survey.Swap   // that have a line
}

// A wait is a member's present spell of not serving.
type wait struct {
	since int64
	told  bool
}

func (t *timeline) add(e event) {
	t.events = append(t.events[max(0, len(t.events)+1-maxEvents):], e)
}

// openVerdict returns the line of the verdict that stands against a member, or nil.
func (t *timeline) openVerdict(member string) *event {
	for i := range slices.Backward(t.events) {
		if e := &t.events[i]; e.Kind == "slow" && e.Member == member && e.Until == 0 {
			return e
		}
	}
	return nil
}

func (t *timeline) observe(r *survey.Report, now int64) {
	if len(r.Members) > 0 {
		for i, e := range t.events { // end the verdicts of members that have been removed
			if e.Kind == "slow" && e.Until == 0 && !slices.ContainsFunc(r.Members, func(m survey.Member) bool { return m.Name == e.Member }) {
				t.events[i].Until = now
			}
		}
	}
	waits := map[string]wait{}
	for _, m := range r.Members {
		waits[m.Name] = t.waits[m.Name]
		if r.Leader == "" {
			continue // everyone is waiting, and there may be no majority to give verdicts
		}
		t.observeVerdict(m, now)
		if known := m.Answered || m.Figures != nil; known {
			waits[m.Name] = t.observeWait(m, waits[m.Name], now)
		}
	}
	t.waits = waits
	t.observeLeader(r, now)
	if r.Swaps != nil {
		t.observeSwaps(r.Swaps.Recent)
	}
}

// observeSwaps adds a line for each swap that has ended, those from before this console began included.
func (t *timeline) observeSwaps(recent []survey.Swap) {
	for _, swap := range recent {
		if swap.State != survey.SwapUnderWay && !slices.Contains(t.swaps, swap) {
			t.add(event{At: swap.Began.UnixMilli(), Kind: "swap", Member: swap.From, Text: swap.Text + "."})
			t.swaps = append(t.swaps[max(0, len(t.swaps)+1-maxEvents):], swap)
		}
	}
}

func (t *timeline) observeVerdict(m survey.Member, now int64) {
	verdict := event{At: now, Kind: "slow", Member: m.Name, Resource: m.Slow, Text: m.Diagnosis() + "."}
	switch open := t.openVerdict(m.Name); {
	case open == nil && m.Slow != "":
		verdict.At -= int64(m.SlowFor * 1000)
		t.add(verdict)
	case open == nil:
	case m.Slow == "":
		open.Until = now
		length := latency.Text(time.Duration(now-open.At) * time.Millisecond)
		t.add(event{At: now, Kind: "healthy", Member: m.Name, Text: fmt.Sprintf("The verdict on %s is lifted, after %s.", m.Name, length)})
	case now-open.At < settleMillis:
		open.Resource, open.Text = verdict.Resource, verdict.Text
	case open.Resource != m.Slow:
		open.Until = now
		t.add(verdict)
	}
}

func (t *timeline) observeWait(m survey.Member, w wait, now int64) wait {
	switch {
	case m.Waiting == "":
		if w.told {
			t.add(event{At: now, Kind: "healthy", Member: m.Name, Text: m.Name + " is serving."})
		}
		return wait{}
	case w.since == 0:
		w.since = now
	case !w.told && now-w.since >= briefMillis:
		w.told = true
		t.add(event{At: w.since, Kind: "waiting", Member: m.Name, Text: fmt.Sprintf("%s says: %s.", m.Name, m.Waiting)})
	}
	return w
}

func (t *timeline) observeLeader(r *survey.Report, now int64) {
	if r.Leader == "" {
		if t.leader != "" && !t.leaderless && now-t.ledAt >= briefMillis {
			t.leaderless = true
			t.add(event{At: now, Kind: "leaderless", Text: r.Findings[0]})
		}
		return
	}
	if t.leader == "" { // The election, if there was one, came before this console. A witness that is catching up may have an old term.
		if !slices.ContainsFunc(r.Members, func(m survey.Member) bool { return m.Name == r.Witness && m.Waiting != "" }) {
			t.add(event{At: now, Kind: "note", Text: fmt.Sprintf("This timeline begins with %s leading term %d.", r.Leader, r.Term)})
			t.leader, t.term, t.ledAt = r.Leader, r.Term, now
		}
		return
	}
	if r.Leader != t.leader || r.Term != t.term || t.leaderless {
		text := fmt.Sprintf("%s leads term %d.", r.Leader, r.Term)
		if t.openVerdict(t.leader) != nil && r.Leader != t.leader {
			text = fmt.Sprintf("%s leads term %d, in place of %s, which was judged slow.", r.Leader, r.Term, t.leader)
		}
		t.add(event{At: now, Kind: "leader", Member: r.Leader, Text: text})
	}
	t.leader, t.term, t.ledAt, t.leaderless = r.Leader, r.Term, now, false
}

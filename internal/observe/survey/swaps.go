package survey

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// Swaps says when standbys take the votes of slow voters, and when they lately have.
type Swaps struct {
	Paused bool    `json:"paused"`
	Delay  float64 `json:"delay_s"`
	Recent []Swap  `json:"recent"` // oldest first
}

// A Swap is one attempt to give a standby the vote of a voter.
type Swap struct {
	Began  time.Time `json:"began"`
	From   string    `json:"from"`
	To     string    `json:"to"`
	Reason string    `json:"reason"` // a verdict, or "operator"
	State  string    `json:"state"`  // SwapUnderWay, "finished" or "abandoned"
	Text   string    `json:"text"`   // all of it in a sentence, without a full stop
}

// SwapUnderWay is the state of a swap that has yet to end.
const SwapUnderWay = "under_way"

// SwapsOf describes a roster's record of swaps, which may be nil.
func SwapsOf(record *api.Swaps) *Swaps {
	s := &Swaps{Paused: record.GetSettings().GetPaused(), Delay: members.SwapDelay(record).Seconds(), Recent: []Swap{}}
	for _, swap := range record.GetRecent() {
		s.Recent = append(s.Recent, Swap{
			Began: time.UnixMilli(swap.BeganUnixMs).UTC(), From: swap.FromName, To: swap.ToName, Reason: swap.Reason,
			State: strings.ToLower(strings.TrimPrefix(swap.State.String(), "SWAP_STATE_")), Text: members.DescribeSwap(swap),
		})
	}
	return s
}

// String gives the settings, and then a line for each swap.
func (s *Swaps) String() string {
	text := fmt.Sprintf("A standby takes the vote of a voter that has been slow for %v.\n", time.Duration(s.Delay*float64(time.Second)))
	if s.Paused {
		text = "Swaps are paused, so no standby takes a vote unless an operator asks.\n"
	}
	for _, swap := range s.Recent {
		text += fmt.Sprintf("%s: %s.\n", swap.Began.Format(time.RFC3339), swap.Text)
	}
	return text
}

// HasSwaps reports whether a record, which may be nil, has anything to say of swaps.
func HasSwaps(record *api.Swaps) bool {
	return len(record.GetRecent()) > 0 || record.GetSettings().GetPaused() || record.GetSettings().GetDelayMs() != 0
}

func (r *Report) addSwaps(witness *api.Status) {
	if HasSwaps(witness.GetSwaps()) || slices.ContainsFunc(witness.GetMembers(), (*api.Member).GetStandby) {
		r.Swaps = SwapsOf(witness.Swaps)
	}
	if obstacle := witness.GetSwapObstacle(); obstacle != "" {
		r.Findings = append(r.Findings, obstacle+".")
	}
	if held := witness.GetHeldSwaps(); held != "" {
		r.Warnings = append(r.Warnings, strings.ToUpper(held[:1])+held[1:]+".")
	}
}

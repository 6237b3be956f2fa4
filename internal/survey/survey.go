// Package survey asks replicas what they know, and makes one report of it for an operator.
package survey

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
)

// An Answer is what came of asking one endpoint: a Status, or else an error that names it.
type Answer struct {
	Endpoint string
	Status   *api.Status
	Err      error
}

// Ask asks all the endpoints at once, and returns within the timeout.
func Ask(ctx context.Context, endpoints []string, tlsConfig *tls.Config, timeout time.Duration) []Answer {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make([]Answer, len(endpoints))
	var wg sync.WaitGroup
	for i, endpoint := range endpoints {
		wg.Go(func() {
			status, err := client.Inspect(ctx, endpoint, tlsConfig)
			if errors.Is(err, context.DeadlineExceeded) {
				err = fmt.Errorf("asking %s: no answer within %v", endpoint, timeout)
			}
			answers[i] = Answer{endpoint, status, err}
		})
	}
	wg.Wait()
	return answers
}

// Mixed reports whether the answers come from more than one cluster.
func Mixed(answers []Answer) bool {
	clusters := map[uint64]bool{}
	for _, a := range answers {
		if a.Err == nil {
			clusters[a.Status.ClusterId] = true
		}
	}
	return len(clusters) > 1
}

// A Report is the state of a cluster. It is healthy if it has no findings.
type Report struct {
	Healthy  bool     `json:"healthy"`
	Leader   string   `json:"leader"` // empty if there is none
	Members  []Member `json:"members"`
	Findings []string `json:"findings"`
}

// A Member is one line of a report.
type Member struct {
	Name     string `json:"name"`
	Endpoint string `json:"endpoint"`
	// Role is "leader", "follower", "waiting", or "unknown" for any other that has not answered.
	Role string `json:"role"`
	// Slow is the verdict, as in api.Member.
	Slow     string `json:"slow,omitempty"`
	Evidence string `json:"evidence,omitempty"`
	// Error is why the member did not answer, if it was asked.
	Error string `json:"error,omitempty"`

	// The rest is the member's own word.
	Answered bool   `json:"answered"`
	Term     uint64 `json:"term"`
	Applied  uint64 `json:"applied"`
	Lag      uint64 `json:"lag"` // in log entries, behind the furthest that answered
	Waiting  string `json:"waiting,omitempty"`
}

// Summarize makes a report. Where replicas disagree, it believes the best informed.
func Summarize(answers []Answer) *Report {
	r := &Report{Members: []Member{}, Findings: []string{}}
	if Mixed(answers) {
		r.Findings = append(r.Findings, "The endpoints belong to different clusters.")
		return r
	}
	unexplained := slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return a.Err == nil })
	witness := bestWitness(answers)
	for _, seen := range witness.GetMembers() {
		m := describe(seen, witness, answers)
		unexplained = slices.DeleteFunc(unexplained, func(a Answer) bool {
			its := !m.Answered && slices.ContainsFunc(seen.ClientUrls, func(u string) bool { return bare(u) == bare(a.Endpoint) })
			if its {
				m.Error = a.Err.Error()
			}
			return its
		})
		if seen.Id == witness.Leader {
			r.Leader = m.Name
		}
		r.Members = append(r.Members, m)
	}
	if witness == nil {
		r.Findings = append(r.Findings, "No replica answered.")
	} else if r.Leader == "" {
		r.Findings = append(r.Findings, "There is no leader, so writes and linearizable reads must wait.")
	}
	r.explainMembers()
	for _, a := range unexplained {
		r.Findings = append(r.Findings, fmt.Sprintf("An endpoint did not answer (%v).", a.Err))
	}
	r.Healthy = len(r.Findings) == 0
	return r
}

// bestWitness prefers a replica that knows a leader, since one that is cut off has old news.
func bestWitness(answers []Answer) (best *api.Status) {
	for _, a := range answers {
		if s := a.Status; a.Err == nil && (best == nil || cmp.Or(
			cmp.Compare(min(s.Leader, 1), min(best.Leader, 1)), cmp.Compare(s.Term, best.Term), cmp.Compare(s.Applied, best.Applied)) > 0) {
			best = s
		}
	}
	return best
}

func describe(seen *api.Member, witness *api.Status, answers []Answer) Member {
	m := Member{Name: seen.Name, Role: "unknown", Slow: seen.Slow, Evidence: seen.Evidence}
	if len(seen.ClientUrls) > 0 {
		m.Endpoint = bare(seen.ClientUrls[0])
	}
	var furthest uint64
	for _, a := range answers {
		furthest = max(furthest, a.Status.GetApplied())
		if s := a.Status; a.Err == nil && s.MemberId == seen.Id {
			m.Answered, m.Endpoint, m.Role = true, bare(a.Endpoint), "follower"
			m.Term, m.Applied, m.Waiting = s.Term, s.Applied, s.Waiting
		}
	}
	if m.Answered {
		m.Lag = furthest - m.Applied
	}
	if m.Waiting != "" {
		m.Role = "waiting"
	} else if seen.Id == witness.Leader {
		m.Role = "leader"
	}
	return m
}

func bare(endpoint string) string {
	return strings.TrimSuffix(strings.TrimPrefix(endpoint, "http://"), "/")
}

var verdicts = map[string]string{
	"disk":    "has a slow disk",
	"cpu":     "is short of CPU",
	"network": "is slow to reach",
	"behind":  "is behind the others",
	"silent":  "is silent, so it is stopped, frozen or cut off",
}

func (r *Report) explainMembers() {
	var reasons []string
	waiters := map[string][]string{}
	for _, m := range r.Members {
		if m.Slow != "" {
			what := cmp.Or(verdicts[m.Slow], "is slow ("+m.Slow+")")
			r.Findings = append(r.Findings, fmt.Sprintf("%s %s: %s.", m.Name, what, m.Evidence))
		}
		if m.Error != "" {
			r.Findings = append(r.Findings, fmt.Sprintf("%s did not answer (%s).", m.Name, m.Error))
		}
		if m.Waiting != "" {
			if waiters[m.Waiting] == nil {
				reasons = append(reasons, m.Waiting)
			}
			waiters[m.Waiting] = append(waiters[m.Waiting], m.Name)
		}
	}
	for _, reason := range reasons {
		verb := "says"
		if len(waiters[reason]) > 1 {
			verb = "say"
		}
		r.Findings = append(r.Findings, fmt.Sprintf("%s %s: %s.", strings.Join(waiters[reason], ", "), verb, reason))
	}
}

// WriteText writes a table of the members, and then the findings.
func (r *Report) WriteText(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if len(r.Members) > 0 {
		fmt.Fprintln(table, "NAME\tENDPOINT\tROLE\tTERM\tAPPLIED\tLAG\tVERDICT")
		for _, m := range r.Members {
			figures := "-\t-\t-"
			if m.Answered {
				figures = fmt.Sprintf("%d\t%d\t%d", m.Term, m.Applied, m.Lag)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", m.Name, cmp.Or(m.Endpoint, "-"), m.Role, figures, r.verdict(m))
		}
		fmt.Fprintln(table)
	}
	for _, finding := range r.Findings {
		fmt.Fprintln(table, finding)
	}
	if r.Healthy {
		fmt.Fprintf(table, "The cluster is healthy, and %s leads it.\n", r.Leader)
	}
	return table.Flush()
}

func (r *Report) verdict(m Member) string {
	switch {
	case m.Slow != "":
		return "slow: " + m.Slow
	case m.Error != "":
		return "no answer"
	case m.Waiting != "" || r.Leader == "":
		return "-"
	}
	return "healthy"
}

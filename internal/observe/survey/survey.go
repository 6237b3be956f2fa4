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
	"text/tabwriter"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/latency"
)

// An Answer is what came of asking one endpoint: a Status, or else an error that names it.
type Answer struct {
	Endpoint string
	Status   *api.Status
	Err      error
}

// An Access is how to be let in. The zero value will do without TLS and authentication.
type Access struct {
	TLS            *tls.Config
	User, Password string
}

// ErrNotAUser explains why a status was withheld.
var ErrNotAUser = errors.New("permission denied: authentication is on, so give --user, or a user's --cert")

func (a Access) inspect(ctx context.Context, endpoint string) (*api.Status, error) {
	status, err := client.InspectAs(ctx, endpoint, a.TLS, a.User, a.Password)
	if status.GetMembersWithheld() {
		return nil, fmt.Errorf("asking %s: %w", endpoint, ErrNotAUser)
	}
	if a.TLS == nil && errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w; if it uses TLS, give --cacert", err)
	}
	return status, err
}

// Ask asks all the endpoints at once, and returns within the timeout.
func Ask(ctx context.Context, endpoints []string, access Access, timeout time.Duration) []Answer {
	return ask(ctx, endpoints, access, timeout, func([]Answer) bool { return false })
}

// Glance is like Ask, but does not wait for members that the others have judged slow.
func Glance(ctx context.Context, endpoints []string, access Access, timeout time.Duration) []Answer {
	return ask(ctx, endpoints, access, timeout, func(come []Answer) bool {
		excused := 0
		for _, m := range bestWitness(come).GetMembers() {
			heard := func(a Answer) bool { return a.Status.GetMemberId() == m.Id || servesAt(m, a.Endpoint) }
			if m.Slow != "" && !slices.ContainsFunc(come, heard) {
				excused++
			}
		}
		return len(come)+excused >= len(endpoints)
	})
}

// stragglerGrace lets a member whose slowness does not delay its answer give one.
const stragglerGrace = 20 * time.Millisecond

var errNotAwaited = errors.New("not waited for")

func ask(
	ctx context.Context, endpoints []string, access Access, timeout time.Duration, enough func([]Answer) bool,
) []Answer {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %v", timeout))
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	answers, done := make([]Answer, len(endpoints)), make(chan int)
	for i, endpoint := range endpoints {
		go func() {
			status, err := access.inspect(ctx, endpoint)
			if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
				err = fmt.Errorf("asking %s: %w", endpoint, context.Cause(ctx))
			}
			answers[i] = Answer{endpoint, status, err}
			done <- i
		}()
	}
	var come []Answer
	for range endpoints {
		if come = append(come, answers[<-done]); enough(come) {
			defer time.AfterFunc(stragglerGrace, func() { giveUp(errNotAwaited) }).Stop()
		}
	}
	return answers
}

func servesAt(m *api.Member, endpoint string) bool {
	return slices.ContainsFunc(m.ClientUrls, func(u string) bool { return bare(u) == bare(endpoint) })
}

// Mixed reports whether the answers come from more than one cluster, or from two histories of one.
func Mixed(answers []Answer) bool {
	_, _, parted := rivals(answers)
	return parted || separate(answers)
}

// separate reports whether the answers come from more than one cluster. Two that were founded with the same
// flags differ only in their names.
func separate(answers []Answer) bool {
	ids, names := map[uint64]bool{0: true}, map[uint64]bool{0: true} // zero is not known
	for _, a := range answers {
		if a.Err == nil {
			ids[a.Status.ClusterId], names[api.Ancestry(a.Status.Ancestry).Name()] = true, true
		}
	}
	return len(ids) > 2 || len(names) > 2
}

// A Report is the state of a cluster. It is healthy if it has no findings.
type Report struct {
	Healthy  bool     `json:"healthy"`
	Leader   string   `json:"leader"` // empty if there is none
	Members  []Member `json:"members"`
	Relays   []Relay  `json:"relays,omitempty"`
	Swaps    *Swaps   `json:"swaps,omitempty"` // nil if the cluster has had no use for them
	Findings []string `json:"findings"`
	// Warnings are about how the cluster is laid out. They do not count against its health.
	Warnings []string `json:"warnings,omitempty"`
	// LeaderZone is the zone that should lead, if an operator has named one.
	LeaderZone string `json:"leader_zone,omitempty"`
	// TwoHistories says that members have acknowledged different writes, or may have. It is the first finding.
	TwoHistories bool `json:"two_histories,omitempty"`

	// Witness is the replica whose word is taken for the verdicts, and for what follows.
	Witness    string `json:"witness"`
	Term       uint64 `json:"term"`
	Revision   int64  `json:"revision"`
	StateBytes int64  `json:"state_bytes"`
	QuotaBytes int64  `json:"quota_bytes"`
	// ClusterVersion is zero if the witness has yet to learn it.
	ClusterVersion uint32 `json:"cluster_version"`
	// Load is timed inside the replicas, so it leaves out the way to and from the clients.
	Load    Load     `json:"load"`
	Archive *Archive `json:"archive,omitempty"`
}

// A Member is one line of a report.
type Member struct {
	Name     string `json:"name"`
	Endpoint string `json:"endpoint"`
	Zone     string `json:"zone,omitempty"`
	// Role is "leader", "follower", "standby", "learner", "waiting", or "unknown" for any other of which there is no news.
	Role string `json:"role"`
	// Slow is the verdict, as in api.Member.
	Slow     string  `json:"slow,omitempty"`
	Evidence string  `json:"evidence,omitempty"`
	SlowFor  float64 `json:"slow_for_s,omitempty"`
	// Probation says that it has lately looked well, but that the verdict has yet to run out.
	Probation bool `json:"probation,omitempty"`
	Deposed   bool `json:"deposed,omitempty"` // it lost the leadership by the verdict
	// Error is why the member did not answer, if it was asked.
	Error string `json:"error,omitempty"`
	Build *Build `json:"build"` // nil if it has not been heard

	// The rest is the member's own word, as it reached the witness unless it Answered.
	Answered bool     `json:"answered"`
	Term     uint64   `json:"term"`
	Applied  uint64   `json:"applied"`
	Lag      uint64   `json:"lag"` // in log entries, behind the furthest that answered
	Waiting  string   `json:"waiting,omitempty"`
	Troubles []string `json:"troubles,omitempty"`
	Figures  *Figures `json:"figures"` // nil unless they are recent
	// Unheard is the age of its last figures, once they are not.
	Unheard float64 `json:"unheard_s,omitempty"`
}

// Summarize makes a report. Where replicas disagree, it believes the best informed.
func Summarize(answers []Answer) *Report {
	r := &Report{Members: []Member{}, Findings: []string{}}
	if separate(answers) {
		r.Findings = append(r.Findings, "The endpoints belong to different clusters.")
		return r
	}
	if finding := explainHistories(answers); finding != "" {
		r.TwoHistories, r.Findings = true, append(r.Findings, finding)
	}
	unexplained := slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return a.Err == nil })
	witness := bestWitness(answers)
	if witness != nil && !isMember(witness) {
		r.Findings = append(r.Findings, explainOutsiders(answers)...)
		return r
	}
	for _, seen := range witness.GetMembers() {
		m := describe(seen, witness, answers)
		unexplained = slices.DeleteFunc(unexplained, func(a Answer) bool {
			its := !m.Answered && servesAt(seen, a.Endpoint)
			if its && (seen.Slow == "" || !errors.Is(a.Err, errNotAwaited)) {
				m.Error = a.Err.Error()
			}
			return its
		})
		if seen.Id == witness.Leader {
			r.Leader = m.Name
		}
		if seen.Id == witness.MemberId {
			r.Witness = m.Name
		}
		r.Members = append(r.Members, m)
	}
	r.Term, r.Revision, r.Load = witness.GetTerm(), witness.GetRevision(), totalLoad(witness.GetMembers())
	r.StateBytes, r.QuotaBytes = witness.GetStateBytes(), witness.GetQuotaBytes()
	r.ClusterVersion = witness.GetClusterVersion()
	if witness == nil {
		r.Findings = append(r.Findings, "No replica answered.")
	} else if r.Leader == "" {
		r.Findings = append(r.Findings, "There is no leader, so writes and linearizable reads must wait.")
	}
	r.explainMembers()
	r.addSwaps(witness)
	r.addZones(witness)
	r.Archive = archiveOf(witness)
	r.Findings = append(r.Findings, explainStrays(witness, answers)...)
	r.Findings = append(r.Findings, brokenLinks(witness.GetMembers())...)
	r.addRelays(answers)
	for _, a := range unexplained {
		r.Findings = append(r.Findings, unanswered(a))
	}
	r.Healthy = len(r.Findings) == 0
	return r
}

// brokenLinks names each link that is being bypassed, once, although both its ends report it.
func brokenLinks(members []*api.Member) (findings []string) {
	names := map[uint64]string{}
	for _, m := range members {
		names[m.Id] = m.Name
	}
	named := map[[2]uint64]bool{}
	for _, m := range members {
		for _, trip := range freshVitals(m).GetRoundTrips() {
			link := [2]uint64{min(m.Id, trip.To), max(m.Id, trip.To)}
			if trip.Via == 0 || named[link] {
				continue
			}
			named[link] = true
			findings = append(findings, fmt.Sprintf("The link between %s and %s is down or slow, and %s carries their messages.",
				m.Name, names[trip.To], names[trip.Via]))
		}
	}
	return findings
}

// isMember is false for a relay, and for a replica that has been removed or has yet to join.
// None of those can speak for the cluster.
func isMember(s *api.Status) bool {
	return slices.ContainsFunc(s.Members, func(m *api.Member) bool { return m.Id == s.MemberId })
}

// explainOutsiders gives the findings when no member answered, but something did.
func explainOutsiders(answers []Answer) (findings []string) {
	for _, a := range answers {
		switch {
		case a.Err != nil:
			findings = append(findings, unanswered(a))
		case a.Status.Waiting != "":
			findings = append(findings, fmt.Sprintf("%s says: %s.", bare(a.Endpoint), a.Status.Waiting))
		default:
			findings = append(findings, bare(a.Endpoint)+" is a relay, and is serving. Ask the replicas about the cluster.")
		}
	}
	return findings
}

func unanswered(a Answer) string { return fmt.Sprintf("An endpoint did not answer (%v).", a.Err) }

// bestWitness prefers a member; then one that knows a leader, since one that is cut off has old
// news; and then the leader itself, so that one look after another has the same witness.
func bestWitness(answers []Answer) (best *api.Status) {
	rank := func(preferred bool) int {
		if preferred {
			return 1
		}
		return 0
	}
	for _, a := range answers {
		if s := a.Status; a.Err == nil && (best == nil || cmp.Or(
			rank(isMember(s))-rank(isMember(best)), rank(s.Leader != 0)-rank(best.Leader != 0), cmp.Compare(s.Term, best.Term),
			rank(s.Leader == s.MemberId)-rank(best.Leader == best.MemberId), cmp.Compare(s.Applied, best.Applied)) > 0) {
			best = s
		}
	}
	return best
}

// probationAfter is longer than the gaps between accusations while a fault lasts.
const probationAfter = time.Second

func describe(seen *api.Member, witness *api.Status, answers []Answer) Member {
	m := Member{Name: seen.Name, Zone: seen.Zone, Role: "unknown", Slow: seen.Slow, Evidence: seen.Evidence, Build: buildOf(seen.Id, answers)}
	if len(seen.ClientUrls) > 0 {
		m.Endpoint = bare(seen.ClientUrls[0])
	}
	o := seen.Observed
	m.Applied, m.SlowFor, m.Deposed = o.GetApplied(), roundSeconds(o.GetSlowFor()), o.GetDeposed()
	m.Probation = time.Duration(o.GetQuietFor()) >= probationAfter
	if v := freshVitals(seen); v != nil {
		m.Role, m.Waiting, m.Figures = "follower", v.Waiting, figuresOf(v, witness.Members)
		m.Troubles = v.Troubles
	} else {
		m.Unheard = roundSeconds(o.GetVitalsAge())
	}
	var furthest uint64
	for _, a := range answers {
		furthest = max(furthest, a.Status.GetApplied())
		if s := a.Status; a.Err == nil && s.MemberId == seen.Id {
			m.Answered, m.Endpoint, m.Role = true, bare(a.Endpoint), "follower"
			m.Term, m.Applied, m.Waiting = s.Term, s.Applied, s.Waiting
		}
	}
	if m.Answered || m.Applied != 0 {
		m.Lag = furthest - min(m.Applied, furthest)
	}
	if m.Waiting != "" {
		m.Role = "waiting"
	} else if seen.Id == witness.Leader {
		m.Role = "leader"
	} else if seen.Standby {
		m.Role = "standby"
	} else if seen.Learner {
		m.Role = "learner"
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

// Diagnosis is the verdict against m and its evidence, without a full stop.
func (m Member) Diagnosis() string {
	return fmt.Sprintf("%s %s: %s", m.Name, cmp.Or(verdicts[m.Slow], "is slow ("+m.Slow+")"), m.Evidence)
}

func (r *Report) sentence(m Member) string {
	text := m.Diagnosis()
	if m.SlowFor > 0 && m.Slow != "silent" { // whose evidence is a length of time already
		text += ", for " + seconds(m.SlowFor)
	}
	if m.Deposed {
		text += "; leadership moved to " + r.Leader
	}
	if m.Probation {
		text += ". It looks well now, and is on probation"
	}
	return text + "."
}

func seconds(s float64) string { return latency.Text(time.Duration(s * float64(time.Second))) }

func (r *Report) explainMembers() {
	var reasons []string
	waiters := map[string][]string{}
	for _, m := range r.Members {
		if m.Slow != "" {
			r.Findings = append(r.Findings, r.sentence(m))
		} else if m.Unheard != 0 && !m.Answered && m.Error == "" {
			r.Findings = append(r.Findings, fmt.Sprintf("%s has not been heard from for %s.", m.Name, seconds(m.Unheard)))
		} else if r.verdict(m) == "no news" {
			r.Findings = append(r.Findings, cmp.Or(m.Name, "A member")+" has been added, but has not been heard from.")
		}
		if m.Error != "" {
			r.Findings = append(r.Findings, fmt.Sprintf("%s did not answer (%s).", m.Name, m.Error))
		}
		for _, reason := range append([]string{m.Waiting}, m.Troubles...) {
			if reason == "" {
				continue
			}
			if waiters[reason] == nil {
				reasons = append(reasons, reason)
			}
			waiters[reason] = append(waiters[reason], m.Name)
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
		zones := ZoneColumn(slices.ContainsFunc(r.Members, func(m Member) bool { return m.Zone != "" }))
		fmt.Fprintln(table, "NAME\tENDPOINT\tROLE\tTERM\tAPPLIED\tLAG\tCLIENTS\tCALLS/S\tP99\tFSYNC\tVERDICT"+zones.Cell("ZONE"))
		for _, m := range r.Members {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s%s\n", m.Name, cmp.Or(m.Endpoint, "-"), m.Role, m.cells(), r.verdict(m), zones.Cell(m.Zone))
		}
		fmt.Fprintln(table)
	}
	r.writeRelays(table)
	r.writeBuilds(table)
	if r.Swaps != nil {
		fmt.Fprintf(table, "%s\n", r.Swaps)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(table, "Warning:", warning)
	}
	if r.Archive != nil {
		fmt.Fprintln(table, r.Archive)
	}
	for _, finding := range r.Findings {
		fmt.Fprintln(table, finding)
	}
	if r.Healthy {
		fmt.Fprintf(table, "The cluster is healthy, and %s leads it.\n", r.Leader)
	}
	return table.Flush()
}

// cells gives the columns from TERM to FSYNC.
func (m Member) cells() string {
	progress, figures := "-\t-\t-", "-\t-\t-\t-"
	if m.Answered {
		progress = fmt.Sprintf("%d\t%d\t%d", m.Term, m.Applied, m.Lag)
	} else if m.Applied != 0 {
		progress = fmt.Sprintf("-\t%d\t%d", m.Applied, m.Lag)
	}
	if f := m.Figures; f != nil {
		p99 := "-"
		if f.P99 > 0 {
			p99 = seconds(f.P99 / 1000)
		}
		figures = fmt.Sprintf("%d\t%.0f\t%s\t%s", f.Clients, f.Rate, p99, seconds(f.SyncP99/1000))
	}
	return progress + "\t" + figures
}

func (r *Report) verdict(m Member) string {
	switch {
	case m.Probation:
		return "probation: " + m.Slow
	case m.Slow != "":
		return "slow: " + m.Slow
	case m.Error != "":
		return "no answer"
	case !m.Answered && (m.Unheard != 0 || (m.Role == "learner" || m.Role == "standby") && m.Figures == nil):
		return "no news"
	case m.Waiting != "" || len(m.Troubles) > 0 || r.Leader == "":
		return "-"
	}
	return "healthy"
}

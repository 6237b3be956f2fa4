package top

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

// A MinuteReport has what replicas and relays remember of their last minute. It names no client or key.
type MinuteReport struct {
	Endpoints []Minute `json:"endpoints"`
}

// A Minute has one endpoint's seconds, oldest first, or else an error.
type Minute struct {
	Endpoint string   `json:"endpoint"`
	Name     string   `json:"name,omitempty"`
	Error    string   `json:"error,omitempty"`
	Seconds  []Second `json:"seconds"`
}

// A Second has the calls that ended in it, as in api.Second. Ended is by the clock of the machine that asked.
type Second struct {
	Ended     time.Time   `json:"ended"`
	Lasted    float64     `json:"lasted_s"`
	Calls     uint64      `json:"calls"`
	Failed    uint64      `json:"failed"`
	P50       float64     `json:"p50_s"`
	P99       float64     `json:"p99_s"`
	Longest   float64     `json:"longest_s"`
	Slowest   Explanation `json:"slowest"`
	Means     []Stage     `json:"mean_stages"`
	Leader    string      `json:"leader,omitempty"`
	Slow      []string    `json:"slow_members,omitempty"`
	SyncP99   float64     `json:"sync_p99_s"`
	LoopDelay float64     `json:"loop_delay_s"`
}

// AskLastMinute asks all the endpoints at once, and returns within the timeout.
func AskLastMinute(ctx context.Context, endpoints []string, access survey.Access, timeout time.Duration) *MinuteReport {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	report := &MinuteReport{make([]Minute, len(endpoints))}
	var asking sync.WaitGroup
	for i, endpoint := range endpoints {
		asking.Go(func() {
			status, err := client.LastMinute(ctx, endpoint, access.TLS, access.User, access.Password)
			if status.GetMembersWithheld() && len(status.LastMinute) == 0 {
				err = survey.ErrNotAUser
			}
			report.Endpoints[i] = minuteOf(endpoint, status, err, time.Now())
		})
	}
	asking.Wait()
	return report
}

func minuteOf(endpoint string, status *api.Status, err error, now time.Time) Minute {
	m := Minute{Endpoint: word(endpoint), Seconds: []Second{}}
	if err != nil {
		m.Error = printable(err.Error())
		return m
	}
	for _, member := range status.Members {
		if member.Id == status.MemberId {
			m.Name = word(member.Name)
		}
	}
	for _, s := range status.LastMinute {
		second := Second{
			Ended: now.Add(-time.Duration(s.Age)), Lasted: seconds(s.Lasted), Calls: s.Calls, Failed: s.Failed,
			P50: seconds(s.P50), P99: seconds(s.P99), Longest: seconds(s.Longest), Slowest: explanationOf(s.Slowest), Means: stagesOf(s.Means),
			Leader: word(s.Leader), SyncP99: seconds(s.SyncP99), LoopDelay: seconds(s.LoopDelay),
		}
		for _, verdict := range s.SlowMembers {
			second.Slow = append(second.Slow, printable(verdict))
		}
		m.Seconds = append(m.Seconds, second)
	}
	return m
}

// AllAnswered reports whether no endpoint has an error.
func (r *MinuteReport) AllAnswered() bool {
	for _, m := range r.Endpoints {
		if m.Error != "" {
			return false
		}
	}
	return true
}

// WriteText writes a table for each endpoint that has had calls, and then remarks on the others.
func (r *MinuteReport) WriteText(w io.Writer) error {
	var tables []Table
	var remarks []string
	for _, m := range r.Endpoints {
		switch name := cmp.Or(m.Name, m.Endpoint); {
		case m.Error != "":
			remarks = append(remarks, fmt.Sprintf("%s: %s.", name, m.Error))
		case len(m.Seconds) == 0:
			remarks = append(remarks, name+" remembers no calls in the last minute.")
		default:
			tables = append(tables, minuteTable(name, m.Seconds))
		}
	}
	return writeText(w, tables, remarks)
}

func minuteTable(name string, minute []Second) Table {
	t := Table{Title: name, Columns: []string{"Time", "Calls", "Failed", "p50", "p99", "Fsync", "CPU wait", "Leader", "Slow", "Longest", "Its stages"}}
	for _, s := range minute {
		t.Rows = append(t.Rows, []string{
			s.Ended.Format(time.TimeOnly), strconv.FormatUint(s.Calls, 10), strconv.FormatUint(s.Failed, 10), spanIfAny(s.P50), spanIfAny(s.P99),
			spanIfAny(s.SyncP99), spanIfAny(s.LoopDelay), cmp.Or(s.Leader, "-"), cmp.Or(strings.Join(s.Slow, ", "), "-"), spanIfAny(s.Longest), s.Slowest.brief(),
		})
	}
	return t
}

func spanIfAny(seconds float64) string {
	if seconds == 0 {
		return "-"
	}
	return span(seconds)
}

package top

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/steadyhand/internal/base/latency"
)

// A Table is one of a report's lists, as a terminal or the console shows it.
type Table struct {
	Name    string     `json:"name"`
	Title   string     `json:"title"`
	Columns []string   `json:"columns"`
	Rows    [][]string `json:"rows"`
}

// Tables leaves out those without rows.
func (r *Report) Tables() []Table {
	return withRows([]Table{
		loadTable("clients", "Client", "Mostly", r.Clients),
		loadTable("hosts", "Host", "Mostly", r.Hosts),
		loadTable("users", "User", "Mostly", r.Users),
		loadTable("prefixes", "Prefix", "Mostly from", r.Prefixes),
		loadTable("keys", "Key", "Mostly from", r.Keys),
		slowTable(r.Slow),
		costlyTable(r.Costly),
		expiredTable(r.Expired),
		lockTable(r.Locks),
		quotaTable("Fullest quotas", r.Quotas),
	})
}

// WriteText writes the tables, and then the notes.
func (r *Report) WriteText(w io.Writer) error { return writeText(w, r.Tables(), r.Remarks()) }

// WriteText is like a Report's.
func (r *LockReport) WriteText(w io.Writer) error {
	return writeText(w, withRows([]Table{lockTable(r.Locks)}), r.Notes)
}

func withRows(tables []Table) []Table {
	return slices.DeleteFunc(tables, func(t Table) bool { return len(t.Rows) == 0 })
}

func writeText(w io.Writer, tables []Table, remarks []string) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, t := range tables {
		fmt.Fprintf(out, "%s\n%s\n", t.Title, strings.ToUpper(strings.Join(t.Columns, "\t")))
		for _, row := range t.Rows {
			fmt.Fprintln(out, strings.Join(row, "\t"))
		}
		fmt.Fprintln(out)
	}
	for _, line := range remarks {
		fmt.Fprintln(out, line)
	}
	return out.Flush()
}

// Remarks says whose word the report is, and gives the notes.
func (r *Report) Remarks() []string {
	replicas := strings.Join(r.Replicas, ", ")
	switch {
	case len(r.Replicas) == 0:
		return r.Notes
	case len(r.Clients) == 0:
		return append([]string{"No client has called " + replicas + " in the last 10 s."}, r.Notes...)
	}
	return append([]string{"Rates are estimated from samples of the last 10 s at " + replicas + "."}, r.Notes...)
}

func loadTable(name, subject, mostly string, loads []Load) Table {
	t := Table{Name: name, Title: "Busiest " + name, Columns: []string{subject, "Work", "Calls/s", "Failed/s", "In/s", "Out/s", mostly}}
	for _, l := range loads {
		t.Rows = append(t.Rows, []string{
			l.Name, fmt.Sprintf("%.1f%%", 100*l.Share), rate(l.Calls), rate(l.Failed),
			humanize.IBytes(uint64(l.RequestBytes)), humanize.IBytes(uint64(l.ResponseBytes)), l.Mostly,
		})
	}
	return t
}

func slowTable(requests []Request) Table {
	t := Table{Name: "slow", Title: "Slow requests", Columns: []string{"Caller", "When", "Took", "At", "Stages", "Request"}}
	for _, r := range requests {
		took := span(r.Took)
		if r.Failed {
			took += " (failed)"
		}
		t.Rows = append(t.Rows, []string{r.Caller, ago(r.Age), took, r.Replica, r.brief(), r.Request})
	}
	return t
}

func costlyTable(requests []Request) Table {
	t := Table{Name: "costly", Title: "Costly requests", Columns: []string{"Caller", "When", "Took", "Work", "Response", "Request"}}
	for _, r := range requests {
		response := humanize.IBytes(r.ResponseBytes)
		if r.Failed {
			response = "failed"
		}
		t.Rows = append(t.Rows, []string{r.Caller, ago(r.Age), span(r.Took), humanize.IBytes(r.Work), response, r.Request})
	}
	return t
}

func expiredTable(leases []Lease) Table {
	t := Table{Name: "expired", Title: "Expired leases", Columns: []string{"Holder", "Lease", "TTL", "Renewed", "Expired", "Keys"}}
	for _, l := range leases {
		keys := cmp.Or(l.Key, "(none)")
		if l.Keys > 1 {
			keys += fmt.Sprintf(" and %d more", l.Keys-1)
		}
		t.Rows = append(t.Rows, append(l.cells(), ago(l.ExpiredAgo), keys))
	}
	return t
}

func lockTable(locks []Lock) Table {
	t := Table{Name: "locks", Title: "Locks and elections", Columns: []string{"Name", "Place", "Client", "Lease", "TTL", "Renewed"}}
	for _, lock := range locks {
		for i, l := range lock.Queue {
			place := "holds"
			if i > 0 {
				place = fmt.Sprintf("waits, %d of %d", i, lock.Waiting)
			}
			t.Rows = append(t.Rows, append([]string{lock.Name, place}, l.cells()...))
		}
	}
	return t
}

func (l Lease) cells() []string {
	if l.TTL == 0 {
		return []string{"(no lease)", "-", "-", "-"}
	}
	return []string{cmp.Or(l.Holder, "(unknown)"), l.ID, fmt.Sprintf("%d s", l.TTL), ago(l.RenewedAgo)}
}

func rate(perSecond float64) string {
	if perSecond > 0 && perSecond < 9.95 {
		return fmt.Sprintf("%.1f", perSecond)
	}
	return fmt.Sprintf("%.0f", perSecond)
}

func span(seconds float64) string { return latency.Text(time.Duration(seconds * float64(time.Second))) }

func ago(seconds float64) string {
	if seconds < 1 {
		return fmt.Sprintf("%.1f s ago", seconds)
	}
	return span(seconds) + " ago"
}

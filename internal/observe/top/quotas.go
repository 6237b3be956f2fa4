package top

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/steadyhand/api"
)

// A Quota has either a prefix or a user. A limit of zero is none.
type Quota struct {
	Prefix   string `json:"prefix,omitempty"`
	User     string `json:"user,omitempty"`
	Bytes    Amount `json:"bytes"`
	Keys     Amount `json:"keys"`
	Leases   Amount `json:"leases"`
	Rate     int64  `json:"rate"`
	WarnOnly bool   `json:"warn_only"`
	Counting bool   `json:"counting"`
}

// An Amount is a usage and its limit.
type Amount struct {
	Used  int64 `json:"used"`
	Limit int64 `json:"limit"`
}

func (a Amount) fullness() float64 {
	if a.Limit == 0 {
		return 0
	}
	return float64(a.Used) / float64(a.Limit)
}

func (a Amount) text(format func(int64) string) string {
	if a.Limit == 0 {
		return format(a.Used)
	}
	return fmt.Sprintf("%s of %s (%d%%)", format(a.Used), format(a.Limit), int(100*a.fullness()))
}

func size(n int64) string { return humanize.IBytes(uint64(n)) }

func (q Quota) fullness() float64 {
	return max(q.Bytes.fullness(), q.Keys.fullness(), q.Leases.fullness())
}

func quotasOf(list *api.QuotaList) []Quota {
	quotas := []Quota{}
	for _, u := range list.GetQuotas() {
		q := u.GetQuota()
		quotas = append(quotas, Quota{
			Prefix: word(q.GetPrefix()), User: word(q.GetUser()),
			Bytes: Amount{u.Bytes, q.GetBytes()}, Keys: Amount{u.Keys, q.GetKeys()}, Leases: Amount{u.Leases, q.GetLeases()},
			Rate: q.GetRate(), WarnOnly: q.GetWarnOnly(), Counting: u.Counting,
		})
	}
	return quotas
}

func fullestOf(list *api.QuotaList, limit int) []Quota {
	quotas := quotasOf(list)
	slices.SortStableFunc(quotas, func(a, b Quota) int { return cmp.Compare(b.fullness(), a.fullness()) })
	return quotas[:min(limit, len(quotas))]
}

func quotaTable(title string, quotas []Quota) Table {
	t := Table{Name: "quotas", Title: title, Columns: []string{"Of", "Bytes", "Keys", "Leases", "Calls/s", "Mode"}}
	for _, q := range quotas {
		mode := "enforced"
		if q.WarnOnly {
			mode = "warn only"
		}
		if q.Counting {
			mode += ", being counted"
		}
		row := []string{"prefix " + q.Prefix, q.Bytes.text(size), q.Keys.text(humanize.Comma), "-", "-", mode}
		if q.User != "" {
			row = []string{"user " + q.User, "-", "-", q.Leases.text(humanize.Comma), "-", mode}
		}
		if q.Rate > 0 {
			row[4] = "at most " + humanize.Comma(q.Rate)
		}
		t.Rows = append(t.Rows, row)
	}
	return t
}

// A QuotaReport has every quota, and the reserve of a full store.
type QuotaReport struct {
	Quotas  []Quota `json:"quotas"`
	Reserve Amount  `json:"reserve"`
}

// SummarizeQuotas keeps the list's order.
func SummarizeQuotas(list *api.QuotaList) *QuotaReport {
	return &QuotaReport{Quotas: quotasOf(list), Reserve: Amount{list.ReserveUsed, list.ReserveBytes}}
}

// WriteText is like a Report's.
func (r *QuotaReport) WriteText(w io.Writer) error {
	var remarks []string
	if len(r.Quotas) == 0 {
		remarks = append(remarks, "There are no quotas.")
	}
	if r.Reserve.Used > 0 {
		remarks = append(remarks, "The store is full. Leases and locks have taken "+r.Reserve.text(size)+" from its reserve.")
	}
	return writeText(w, withRows([]Table{quotaTable("Quotas", r.Quotas)}), remarks)
}

// A PrefixReport says what fills the store.
type PrefixReport struct {
	Bytes    int64    `json:"bytes"`
	Keys     int64    `json:"keys"`
	Prefixes []Prefix `json:"prefixes"` // in order, so each follows the shorter ones that it is part of
}

// A Prefix is what one prefix holds.
type Prefix struct {
	Prefix string `json:"prefix"`
	Bytes  int64  `json:"bytes"`
	Keys   int64  `json:"keys"`
}

// SummarizePrefixes leaves out a prefix whose keys are all under one longer prefix, which says more.
func SummarizePrefixes(largest *api.LargestPrefixes) *PrefixReport {
	r := &PrefixReport{Bytes: largest.Bytes, Keys: largest.Keys, Prefixes: []Prefix{}}
	for i, p := range largest.Prefixes {
		if rest := largest.Prefixes[i+1:]; len(rest) > 0 && rest[0].Keys == p.Keys && bytes.HasPrefix(rest[0].Prefix, p.Prefix) {
			continue
		}
		r.Prefixes = append(r.Prefixes, Prefix{word(p.Prefix), p.Bytes, p.Keys})
	}
	return r
}

// WriteText is like a Report's.
func (r *PrefixReport) WriteText(w io.Writer) error {
	t := Table{Name: "largest", Title: "Largest prefixes", Columns: []string{"Prefix", "Bytes", "Share", "Keys"}}
	for _, p := range r.Prefixes {
		share := fmt.Sprintf("%.1f%%", 100*Amount{p.Bytes, r.Bytes}.fullness())
		t.Rows = append(t.Rows, []string{p.Prefix, size(p.Bytes), share, humanize.Comma(p.Keys)})
	}
	total := fmt.Sprintf("The store has %s in %s keys.", size(r.Bytes), humanize.Comma(r.Keys))
	return writeText(w, withRows([]Table{t}), []string{total})
}

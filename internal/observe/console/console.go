// Package console serves a live page about a cluster. It is read-only, shows no values, shows keys only in an
// ActivityPanel, and loads nothing from anywhere else.
//
// A Board takes a look a few times a second and remembers the last minutes. Browsers are served
// from that memory, so however many are watching, the replicas do no more work for it.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/observe/chart"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

const (
	lookEvery = 250 * time.Millisecond
	maxPoints = 480 // two minutes; the oldest makes way
)

//go:embed page
var page embed.FS

// A Look is the cluster at one moment.
type Look struct {
	Report *survey.Report `json:"report"`
	// Clients is what clients measure, where that is known.
	Clients *survey.Load `json:"clients,omitempty"`
}

// A point is one look's place on the chart. A latency is zero if nothing was answered.
type point struct {
	At        int64   `json:"at"` // like all times here, in Unix milliseconds
	P50       float64 `json:"p50"`
	P99       float64 `json:"p99"`
	ClientP99 float64 `json:"client_p99,omitempty"`
}

// A Board is the console's memory. The zero value is ready, and any goroutine may use it.
type Board struct {
	mu       sync.Mutex
	latest   Look
	points   []point
	timeline timeline
}

// Follow takes looks until ctx ends.
func (b *Board) Follow(ctx context.Context, look func() Look) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for {
		l := look()
		b.add(l, time.Now().UnixMilli())
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (b *Board) add(l Look, now int64) {
	p := point{At: now, P50: l.Report.Load.P50, P99: l.Report.Load.P99}
	if l.Clients != nil {
		p.ClientP99 = l.Clients.P99
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.latest, b.points = l, append(b.points[max(0, len(b.points)+1-maxPoints):], p)
	b.timeline.observe(l.Report, now)
}

// Note adds a line to the timeline, about something that was done to the cluster.
func (b *Board) Note(text string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.timeline.add(event{At: time.Now().UnixMilli(), Kind: "note", Text: text})
}

// Register adds the page, at the root, and what it loads. The given script runs after its own.
func (b *Board) Register(mux *http.ServeMux, script string) {
	file := func(name string) string {
		text, _ := page.ReadFile("page/" + name) // embedded, so it is there
		return string(text)
	}
	serve := func(pattern, contentType string, write func(io.Writer, *http.Request)) {
		mux.HandleFunc("GET "+pattern, func(w http.ResponseWriter, r *http.Request) {
			setHeaders(w, contentType)
			write(w, r)
		})
	}
	fixed := func(text string) func(io.Writer, *http.Request) {
		return func(w io.Writer, _ *http.Request) { _, _ = io.WriteString(w, text) }
	}
	serve("/{$}", "text/html", fixed(file("index.html")))
	serve("/console.css", "text/css", fixed(chart.Style()+file("console.css")))
	serve("/console.js", "text/javascript", fixed(chart.Script()+file("console.js")+script))
	serve("/console.json", "application/json", b.writeState)
}

func setHeaders(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType+"; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
	w.Header().Set("Cache-Control", "no-store")
}

// writeState gives the latest look, the timeline, and the points since the time in "after".
func (b *Board) writeState(w io.Writer, r *http.Request) {
	after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64) // or else all of them
	b.mu.Lock()
	first := len(b.points)
	for first > 0 && b.points[first-1].At > after {
		first--
	}
	state := struct {
		Look
		Now    int64   `json:"now"`
		Points []point `json:"points,omitempty"`
		Events []event `json:"events,omitempty"`
	}{b.latest, time.Now().UnixMilli(), slices.Clone(b.points[first:]), slices.Clone(b.timeline.events)}
	b.mu.Unlock()
	_ = json.NewEncoder(w).Encode(state)
}

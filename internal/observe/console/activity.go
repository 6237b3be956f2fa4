package console

import (
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

const (
	activityRows = 5
	// activityLasts is how long one look at the activity serves all browsers.
	activityLasts = time.Second
)

// An ActivityPanel serves what `steadyhand top` shows. That has keys and names, and is gathered only while a browser asks.
type ActivityPanel struct {
	// Ask returns the replicas' answers, or why they must be withheld.
	Ask func() ([]top.Answer, error)
	// Slow, unless nil, returns this replica's slow calls. When the rest is withheld, they are shown without callers and keys.
	Slow func() *api.Activity

	mu       sync.Mutex // held while asking, so that browsers share one look
	latest   activityView
	latestAt time.Time
}

type activityView struct {
	Tables  []top.Table `json:"tables"`
	Remarks []string    `json:"remarks"`
}

// Register adds what the Board's page loads.
func (p *ActivityPanel) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /activity.json", func(w http.ResponseWriter, _ *http.Request) {
		setHeaders(w, "application/json")
		_ = json.NewEncoder(w).Encode(p.view())
	})
}

func (p *ActivityPanel) view() activityView {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.latestAt) >= activityLasts {
		p.latest = p.look()
		p.latestAt = time.Now()
	}
	return p.latest
}

func (p *ActivityPanel) look() activityView {
	answers, err := p.Ask()
	if err != nil {
		return p.withheld(err)
	}
	report := top.Summarize(answers, activityRows)
	return activityView{report.Tables(), report.Remarks()}
}

func (p *ActivityPanel) withheld(why error) activityView {
	tables := []top.Table{}
	if p.Slow != nil {
		tables = top.AnonymousSlow(p.Slow(), activityRows).Tables()
	}
	return activityView{tables, []string{"Clients, keys, leases and locks are withheld: " + why.Error() + ". Use `steadyhand top`."}}
}

package lab

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/observe/chart"
)

const (
	shortestStep = 250 * time.Millisecond
	mostSteps    = 600

	// A page holds its results, as JSON, between these.
	resultsBegin = `<script id="results" type="application/json">`
	resultsEnd   = "</script>"
)

var (
	//go:embed page/page.html
	pageMarkup string
	//go:embed page/page.css
	pageStyle string
	//go:embed page/page.js
	pageScript string
)

// A Course is how a run went over time. It is for the page, and is not printed.
type Course struct {
	Server   string             `json:"server"`
	Stock    bool               `json:"stock_client"`
	Scenario *scenario.Scenario `json:"scenario"`
	// P99 is of the commands due in each step, from the end of the warm-up.
	From float64   `json:"from_s"`
	Step float64   `json:"step_s"`
	P99  []float64 `json:"p99"`
	// Leaders has each change.
	Leaders []Takeover `json:"leaders"`
}

// A Takeover is a replica's becoming the leader.
type Takeover struct {
	At   float64 `json:"at_s"`
	Name string  `json:"name"`
}

func newCourse(s *scenario.Scenario, latencies *meter.Meter) *Course {
	length := s.Seconds.Duration()
	step := (length / mostSteps).Truncate(shortestStep) + shortestStep
	c := &Course{Scenario: s, From: warmUp.Seconds(), Step: step.Seconds(), P99: []float64{}, Leaders: []Takeover{}}
	for at := warmUp; at < length; at += step {
		c.P99 = append(c.P99, meter.Millis(latencies.Between(at, at+step).P99))
	}
	return c
}

// WritePage writes runs side by side, as one HTML file that needs nothing else.
func WritePage(path string, results ...*Result) error {
	data, err := json.Marshal(results) // which escapes "<", so no text in it can end the element
	if err != nil {
		return err
	}
	return os.WriteFile(path, fmt.Appendf(nil, "%s<style>%s</style>\n%s%s%s\n<script>%s</script>\n",
		pageMarkup, chart.Style()+pageStyle, resultsBegin, data, resultsEnd, chart.Script()+pageScript), 0o644)
}

// ReadPage returns the runs in a file from WritePage.
func ReadPage(path string) (results []*Result, err error) {
	page, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	_, rest, _ := bytes.Cut(page, []byte(resultsBegin))
	data, _, _ := bytes.Cut(rest, []byte(resultsEnd))
	if err = json.Unmarshal(data, &results); err == nil && len(results) == 0 {
		err = errors.New("it has no runs")
	}
	for _, r := range results {
		if r == nil || r.Course == nil || r.Course.Scenario == nil {
			err = errors.New("a run is incomplete")
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a report from lab run: %w", path, err)
	}
	return results, nil
}

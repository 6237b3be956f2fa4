package survey

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// A Relay is one line of a report. Its figures are its own word, from when it was last heard.
type Relay struct {
	Name  string `json:"name"`
	Build string `json:"build"`
	Zone  string `json:"zone,omitempty"`
	// Slow is the verdict, as in api.RelayReport.
	Slow     string  `json:"slow,omitempty"`
	Shedding bool    `json:"shedding,omitempty"`
	Stopping bool    `json:"stopping,omitempty"`
	Clients  uint32  `json:"clients"`
	P99      float64 `json:"p99_ms"`
	Pause    float64 `json:"pause_ms"`
	Unheard  float64 `json:"unheard_s"`
}

// addRelays believes, of each relay, the replica that has heard it last.
func (r *Report) addRelays(answers []Answer) {
	var reports []*api.RelayReport
	for _, a := range answers {
		reports = append(reports, a.Status.GetRelays()...)
	}
	for _, heard := range api.FreshestReports(reports) {
		relay := Relay{
			Name: heard.Name, Slow: heard.Verdict, Shedding: heard.Shedding, Stopping: heard.Stopping, Clients: heard.Clients,
			P99: float64(heard.P99) / float64(time.Millisecond), Pause: float64(heard.Delay) / float64(time.Millisecond),
			Unheard: roundSeconds(heard.Age), Build: heard.Build, Zone: heard.Zone,
		}
		r.Relays = append(r.Relays, relay)
		goesWithoutSaying := relay.Slow == api.RelayCutOff && r.Leader == ""
		if relay.Slow != "" && !goesWithoutSaying {
			r.Findings = append(r.Findings, relay.finding())
		}
	}
}

func (r Relay) finding() string {
	switch r.Slow {
	case api.RelaySilent:
		return fmt.Sprintf("The relay %s has been silent for %s, so it is frozen or cut off. It had %d clients.", r.Name, seconds(r.Unheard), r.Clients)
	case api.RelayCutOff:
		return fmt.Sprintf("The relay %s reaches no replica that has a leader.", r.Name)
	}
	remedy := "keeps its clients unless most other relays are well"
	if r.Shedding {
		remedy = "is sending its clients to the others"
	}
	if r.Pause == 0 {
		return fmt.Sprintf("The relay %s was short of CPU, and is on probation. It %s.", r.Name, remedy)
	}
	return fmt.Sprintf("The relay %s is short of CPU, and pauses for up to %s. It %s.", r.Name, seconds(r.Pause/1000), remedy)
}

func (r *Report) writeRelays(table io.Writer) {
	if len(r.Relays) == 0 {
		return
	}
	zones := ZoneColumn(slices.ContainsFunc(r.Relays, func(relay Relay) bool { return relay.Zone != "" }))
	fmt.Fprintln(table, "RELAY\tCLIENTS\tP99\tVERDICT\tBUILD"+zones.Cell("ZONE"))
	for _, relay := range r.Relays {
		p99, verdict := "-", "healthy"
		if relay.P99 > 0 && relay.Slow != api.RelaySilent {
			p99 = seconds(relay.P99 / 1000)
		}
		if relay.Slow != "" {
			verdict = "slow: " + relay.Slow
		} else if relay.Stopping {
			verdict = "stopping"
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s%s\n", relay.Name, relay.Clients, p99, verdict, cmp.Or(relay.Build, "-"), zones.Cell(relay.Zone))
	}
	fmt.Fprintln(table)
}

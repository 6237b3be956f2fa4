package top

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// prefixShare is the part of all work that a prefix must have to be listed apart from the shorter one that holds it.
const prefixShare = 0.05

// Busiest divides the same calls in five ways. Users is empty while authentication is off.
type Busiest struct {
	Clients  []Load `json:"clients"` // connections
	Hosts    []Load `json:"hosts"`
	Users    []Load `json:"users"`
	Prefixes []Load `json:"prefixes"`
	Keys     []Load `json:"keys"` // without ranges
}

// A Load is an estimate for one group of calls.
type Load struct {
	Name string `json:"name"`
	// Share is its part of the work of all calls, from 0 to 1.
	Share         float64 `json:"share"`
	Calls         float64 `json:"calls_per_s"`
	Failed        float64 `json:"failed_per_s"`
	RequestBytes  float64 `json:"request_bytes_per_s"`
	ResponseBytes float64 `json:"response_bytes_per_s"`
	// Mostly is its largest part: what callers do, or who uses keys.
	Mostly string `json:"mostly"`
}

// A flow is a sample as a rate.
type flow struct {
	*api.SampledCall
	perSecond float64
	share     float64
	prefix    string
}

// BusiestOf adds up the samples of different replicas.
func BusiestOf(activities []*api.Activity, limit int) Busiest {
	flows := flowsOf(activities)
	assignPrefixes(flows)
	caller := func(f flow) string { return callerOf(f.SampledCall) }
	host := func(f flow) string { return hostOf(f.SampledCall) }
	user := func(f flow) string { return word(f.User) }
	prefix := func(f flow) string { return word(f.prefix) }
	key := func(f flow) string {
		if f.Ranged {
			return ""
		}
		return keyText(f.Key, f.KeyCut)
	}
	what := parts{
		fine:   func(f flow) string { return requestOf(f.SampledCall) },
		coarse: func(f flow) string { return strings.TrimSpace(VerbOf(f.SampledCall) + " " + prefix(f)) },
	}
	who := parts{fine: caller, coarse: host}
	return Busiest{
		Clients: rank(flows, limit, caller, what), Hosts: rank(flows, limit, host, what), Users: rank(flows, limit, user, what),
		Prefixes: rank(flows, limit, prefix, who), Keys: rank(flows, limit, key, who),
	}
}

func flowsOf(activities []*api.Activity) (flows []flow) {
	var allWork float64
	for _, a := range activities {
		window := max(time.Duration(a.GetWindow()), time.Second)
		for _, c := range a.GetSamples() {
			f := flow{SampledCall: c, perSecond: c.Calls / window.Seconds()}
			allWork += f.perSecond * float64(c.Work)
			flows = append(flows, f)
		}
	}
	for i, f := range flows {
		flows[i].share = f.perSecond * float64(f.Work) / allWork
	}
	return flows
}

// assignPrefixes gives each flow the longest prefix of its key that has prefixShare, or else the shortest.
func assignPrefixes(flows []flow) {
	shares := map[string]float64{}
	for _, f := range flows {
		for prefix := range prefixesOf(string(f.Key)) {
			shares[prefix] += f.share
		}
	}
	for i := range flows {
		f := &flows[i]
		for prefix := range prefixesOf(string(f.Key)) {
			if f.prefix == "" || shares[prefix] >= prefixShare {
				f.prefix = prefix
			}
		}
	}
}

// prefixesOf yields the first few that end with a slash, but for a slash alone, shortest first.
func prefixesOf(key string) iter.Seq[string] {
	const deepest = 8
	return func(yield func(string) bool) {
		for i, depth := 1, 0; i < len(key) && depth < deepest; i++ {
			if key[i] != '/' {
				continue
			}
			if depth++; !yield(key[:i+1]) {
				return
			}
		}
	}
}

type group struct {
	name  string
	share float64
	flows []flow
}

// divide returns the groups of flows that have one name, largest first. It leaves out those without any.
func divide(flows []flow, nameOf func(flow) string) []group {
	groups := map[string]group{}
	for _, f := range flows {
		if name := nameOf(f); name != "" {
			g := groups[name]
			groups[name] = group{name, g.share + f.share, append(g.flows, f)}
		}
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b group) int {
		return cmp.Or(cmp.Compare(b.share, a.share), cmp.Compare(a.name, b.name))
	})
}

// parts are two ways to divide a group. Each has a name for every flow.
type parts struct{ fine, coarse func(flow) string }

// largest names a fine part if that is half of the group, and otherwise the largest coarse one.
func (p parts) largest(g group) string {
	if fine := divide(g.flows, p.fine); len(fine) > 0 && fine[0].share >= g.share/2 {
		return fine[0].name
	}
	return divide(g.flows, p.coarse)[0].name
}

func rank(flows []flow, limit int, nameOf func(flow) string, p parts) []Load {
	loads := []Load{}
	for _, g := range first(divide(flows, nameOf), limit) {
		load := Load{Name: g.name, Share: min(g.share, 1), Mostly: p.largest(g)}
		for _, f := range g.flows {
			load.Calls += f.perSecond
			load.RequestBytes += f.perSecond * float64(f.RequestBytes)
			load.ResponseBytes += f.perSecond * float64(f.ResponseBytes)
			if f.Failed {
				load.Failed += f.perSecond
			}
		}
		loads = append(loads, load)
	}
	return loads
}

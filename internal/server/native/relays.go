package native

import (
	"maps"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// relaySilentAfter is four of a relay's reports.
	relaySilentAfter = 2 * time.Second
	// lostRelayKept is how long a silent relay stays listed. The connection of one whose machine has died may never end.
	lostRelayKept = 5 * time.Minute
	// sheddingPause is how long no relay sheds after one has left, which may have been the other endpoint of those it keeps out.
	sheddingPause = 2 * time.Second
)

// A relayList has the latest report of each relay. Its methods are safe for concurrent use.
//
// Invariants:
//   - A connection speaks for one relay at most.
//   - A relay that hangs up is forgotten at once, so that stopping one is no fault.
type relayList struct {
	mu     sync.Mutex
	relays map[uint64]listedRelay // by the number of the connection
	leftAt time.Time              // when one was last heard to be stopping, or hung up

	warning sync.Once // of a relay that is left out
}

type listedRelay struct {
	report  *api.RelayReport
	heardAt time.Time
	lost    bool // its connection has ended
}

func (r listedRelay) verdict(now time.Time) string {
	switch {
	case now.Sub(r.heardAt) >= relaySilentAfter:
		return api.RelaySilent
	case r.report.Stopping:
		return ""
	case r.report.Starved:
		return api.RelayStarved
	case r.report.CutOff:
		return api.RelayCutOff
	}
	return ""
}

func (l *relayList) heard(connection uint64, report *api.RelayReport, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.relays == nil {
		l.relays = map[uint64]listedRelay{}
	}
	if report.Stopping {
		l.leftAt = now
	}
	_, known := l.relays[connection]
	if !known {
		maps.DeleteFunc(l.relays, func(_ uint64, old listedRelay) bool {
			return old.report.Name == report.Name && old.verdict(now) == api.RelaySilent
		})
	}
	if known || len(l.relays) < service.MaxRelays {
		l.relays[connection] = listedRelay{report: report, heardAt: now}
	}
}

func (l *relayList) closed(connection uint64, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, known := l.relays[connection]
	if !known {
		return
	}
	l.leftAt = now
	if r.verdict(now) == api.RelaySilent && !r.report.Stopping {
		r.lost = true
		l.relays[connection] = r
	} else {
		delete(l.relays, connection)
	}
}

// review forgets the relays that fell silent long ago. It reports whether there are several, of which half at least are well,
// and none has just left.
func (l *relayList) review(now time.Time) (toSpare bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	all, well := 0, 0
	for connection, r := range l.relays {
		switch {
		case now.Sub(r.heardAt) >= lostRelayKept:
			delete(l.relays, connection)
		case r.lost || r.report.Stopping:
		case r.verdict(now) == "":
			all++
			well++
		default:
			all++
		}
	}
	return all > 1 && 2*well >= all && now.Sub(l.leftAt) >= sheddingPause
}

// judged returns the reports by name, with their ages and verdicts.
func (l *relayList) judged(now time.Time) (reports []*api.RelayReport) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.relays {
		report := proto.CloneOf(r.report)
		report.Age, report.Verdict = int64(now.Sub(r.heardAt)), r.verdict(now)
		reports = append(reports, report)
	}
	return api.FreshestReports(reports)
}

// ARelayIsTroubled reports whether one may be sending its clients away. It can find itself cut off before it counts as silent here.
func (s *Server) ARelayIsTroubled() bool {
	l, soon := &s.listed, time.Now().Add(relaySilentAfter/2)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.relays {
		if r.verdict(soon) != "" || r.report.Stopping {
			return true
		}
	}
	return false
}

// Relays describes the relays that report to this server.
func (s *Server) Relays() []*api.RelayReport { return s.listed.judged(time.Now()) }

// noteRelay runs on the reader. A report can spoil the cluster's health and decide who sheds, so with
// authentication on it counts only if the operator has named its sender as a relay.
func (c *conn) noteRelay(report *api.RelayReport) {
	if report == nil || api.CheckRelayName(report.Name) != nil {
		return
	}
	needsCredential := c.server.backend.Tenant(nil, c.address) == share.Unauthenticated
	if needsCredential && !c.relay {
		c.server.listed.closed(c.number, time.Now()) // It may have reported before authentication was on.
		c.server.listed.warning.Do(func() {
			c.server.log.Warn("a relay is served, but neither listed nor judged, unless --relay-cert-cn or --relay-networks names it", "relay", report.Name)
		})
		return
	}
	report.Name, report.Verdict = strings.Clone(report.Name), "" // Nothing may keep the frame.
	if report.Build = strings.Clone(report.Build); api.CheckRelayName(report.Build) != nil {
		report.Build = ""
	}
	if report.Zone = strings.Clone(report.Zone); api.CheckZone(report.Zone) != nil {
		report.Zone = ""
	}
	report.ProtoReflect().SetUnknown(nil)
	c.server.listed.heard(c.number, report, time.Now())
}

package sim

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A Host is a machine that a member has moved away from, and that has stayed up.
type Host struct {
	record []byte
	// Disk is as the member left it.
	Disk *vfs.Mem
}

// MoveTo ends the process, and takes the member and its disk to another host, which may be a new one.
// It returns the one that was left.
func (m *Machine) MoveTo(to Host) Host {
	m.Kill()
	left := Host{m.record, m.copyDisk(m.Disk)}
	m.record = to.record
	return left
}

// CopyBack ends the process, and puts an old copy in place of its folder. The machine stays up.
func (m *Machine) CopyBack(old *vfs.Mem) {
	record := m.record
	m.Replace(old)
	m.record = record
}

// recordFaults are for clusters whose machines keep records.
var recordFaults = []fault{
	{"kill most", (*chaos).killMost},
	{"folder copied back", (*chaos).copyBack},
	{"move away and back", (*chaos).moveAndReturn},
}

func (x *chaos) killMost(_ *Machine, d time.Duration) {
	for _, m := range x.Machines {
		if x.chance(0.7) {
			m.Kill()
			m.StartAfter(x.upTo(d))
		}
	}
}

func (x *chaos) copyBack(m *Machine, d time.Duration) {
	if backups := x.backups[m.index]; len(backups) > 0 && x.mayCopyBack(m) {
		x.Reached["folder copied back"]++
		m.CopyBack(m.copyDisk(pick(x.rand, backups...)))
		m.StartAfter(d / 4)
		x.killMost(m, d)
	}
}

// mayCopyBack leaves out a sole founder, which rightly waits for an operator once it knows that its folder is old.
func (x *chaos) mayCopyBack(m *Machine) bool {
	return x.mayLose(m) && !x.cfg.TrustDisk && x.cfg.Replicas > 1
}

// moveAndReturn hides the move from another member, and has the rest restart at the return, so that its word may decide.
func (x *chaos) moveAndReturn(m *Machine, _ time.Duration) {
	if x.cfg.TrustDisk {
		return
	}
	d := min(x.upTo(2*time.Second), x.end-x.now)
	unaware := pick(x.rand, x.Machines...)
	x.sever(d, func(from, to *Machine) bool { return from == unaware || to == unaware })
	home := m.MoveTo(Host{})
	m.Start()
	x.After(d, func() {
		if x.now >= x.end {
			return
		}
		x.Reached["member moved back"]++
		x.killMost(m, min(time.Second, x.end-x.now))
		m.MoveTo(home)
		if x.mayCopyBack(m) && x.chance(0.7) {
			m.CopyBack(home.Disk)
		}
		m.Start()
	})
}

// promises is what a member has told others of its disk, in all its runs.
type promises struct {
	votedIn uint64 // the latest term of an ordinary vote
	acked   []ack  // the furthest of each term
}

// An ack is an entry that a member has acknowledged.
type ack struct {
	*entry
	replacedBy *entry // what another leader has since put in its place, or in that of an entry before it
}

func (p *promises) acknowledge(e *entry) {
	switch n := len(p.acked); {
	case n == 0 || p.acked[n-1].Term != e.Term || p.acked[n-1].replacedBy != nil:
		p.acked = append(p.acked, ack{entry: e})
	case e.Index > p.acked[n-1].Index:
		p.acked[n-1].entry = e
	}
}

// noteLogged is told of an entry that a running process is about to put in its log. Raft lets that replace entries which were
// acknowledged but are not committed. A third leader may commit those after all, and does so without the old acknowledgement.
func (p *promises) noteLogged(e *entry, log, committed []*entry) {
	if int(e.Index) < len(committed) || int(e.Index) >= len(log) || log[e.Index] == e {
		return
	}
	for i, a := range p.acked {
		if a.Index >= e.Index && int(a.Index) < len(log) && log[a.Index] == a.entry {
			p.acked[i].replacedBy = e
		}
	}
}

// leadsTo reports whether a log that ends at last holds e.
func (e *entry) leadsTo(last *entry) bool {
	for last.Index > e.Index {
		last = last.previous
	}
	return last == e
}

// keptBy reports whether a disk has reached the term of every vote, and holds every committed entry that was acknowledged,
// or else the very entry that replaced it before it was committed.
func (p *promises) keptBy(term uint64, last *entry, committed []*entry) bool {
	committedPart := func(e *entry) uint64 {
		for int(e.Index) >= len(committed) || committed[e.Index] != e {
			e = e.previous
		}
		return e.Index
	}
	for _, a := range p.acked {
		owed := a.entry
		if a.replacedBy != nil && a.replacedBy.leadsTo(last) {
			owed = a.replacedBy.previous
		}
		if committedPart(owed) > committedPart(last) {
			return false
		}
	}
	return term >= p.votedIn
}

package linkowner

import (
	"math"
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	tick = 250 * time.Microsecond
	// megabyte is a rate, and the link's unit in these tests.
	megabyte = 1e6
)

// A machine sends to four peers and to clients through one device, which serves in order.
type machine struct {
	*Owner
	now      time.Duration
	capacity float64
	peers    []*Connection
	device   []packet
	credit   float64
	// Acknowledgements are held up while acksLate says so. Each look is shown to seen.
	acksLate func(now time.Duration) bool
	seen     func(Load)

	waiting   [classes]float64 // bytes that each class has yet to send
	toClients int
	load      Load
}

type packet struct {
	bytes int
	to    *Connection // nil for a client
	at    time.Duration
}

// An outcome is what happened in one span of time.
type outcome struct {
	sent       [classes]float64 // in megabytes a second
	quorumWait time.Duration    // the longest in the device
	everPaced  bool
}

func newMachine(capacity float64, stated int64) *machine {
	m := &machine{Owner: New(stated), capacity: capacity * megabyte, now: time.Second, seen: func(Load) {}}
	for range 4 {
		m.peers = append(m.peers, &Connection{Marks: true})
	}
	m.peers = append(m.peers, new(Connection))
	return m
}

func (m *machine) write(class Class, bytes int, to *Connection) {
	m.Spend(class, OnWire(bytes), m.now)
	m.device = append(m.device, packet{bytes, to, m.now})
	if to == nil {
		m.toClients += OnWire(bytes)
		return
	}
	to.Progress.Sent += uint64(bytes)
	to.Progress.InDevice += uint64(bytes)
	to.Progress.Packets += uint32((bytes + packetBytes - 1) / packetBytes)
}

// run offers each class so many megabytes a second. What a class could not send is dropped at the end.
func (m *machine) run(lasts time.Duration, offered [classes]float64) (o outcome) {
	m.waiting = [classes]float64{}
	for end := m.now + lasts; m.now < end; m.now += tick {
		for class := range classes {
			m.offer(class, offered[class], lasts, &o)
		}
		m.credit += m.capacity * tick.Seconds()
		for ; len(m.device) > 0 && m.credit > 0; m.device = m.device[1:] {
			p := m.device[0]
			m.credit -= float64(OnWire(p.bytes))
			if p.to != nil {
				p.to.Progress.InDevice -= uint64(p.bytes)
				o.quorumWait = max(o.quorumWait, m.now-p.at)
			}
		}
		m.credit = min(m.credit, 0)
		for _, c := range m.peers {
			if m.acksLate == nil || !m.acksLate(m.now) {
				c.Progress.Acked = c.Progress.Sent - c.Progress.InDevice
			}
		}
		if m.now%LookEvery == 0 {
			m.load, m.toClients = m.Look(m.toClients, m.peers, m.now), 0
			m.seen(m.load)
			o.everPaced = o.everPaced || m.Pacing()
		}
	}
	return o
}

func (m *machine) offer(class Class, rate float64, lasts time.Duration, o *outcome) {
	m.waiting[class] += rate * megabyte * tick.Seconds()
	for m.waiting[class] >= 4*packetBytes {
		since := m.now - time.Duration(m.waiting[class]/(rate*megabyte)*float64(time.Second))
		if class != Quorum && m.Ask(class, since, m.now) > m.now {
			return
		}
		for i := range 4 {
			switch {
			case class == Quorum:
				m.write(class, packetBytes, m.peers[i])
			case class >= CatchUp:
				m.write(class, packetBytes, m.peers[4])
			default:
				m.write(class, packetBytes, nil)
			}
		}
		m.waiting[class] -= 4 * packetBytes
		o.sent[class] += 4 * packetBytes / megabyte / lasts.Seconds()
	}
}

func near(got, want float64) bool { return math.Abs(got-want) <= 0.1*want }

func TestALinkThatIsNeverFullIsLeftAlone(t *testing.T) {
	m := newMachine(25, 0)
	o := m.run(2*time.Second, [classes]float64{Quorum: 8, Answers: 10, CatchUp: 4})
	if o.everPaced || m.load.Capacity != 0 || !near(float64(m.load.Carried), 23*megabyte) {
		t.Errorf("%+v, and %+v", o, m.load)
	}
}

func TestAFullLinkIsMeasuredAndKeepsItsQueueInTheProcess(t *testing.T) {
	for _, capacity := range []float64{6, 25, 125} {
		for _, excess := range []Class{Answers, Events, CatchUp, Spare} {
			m := newMachine(capacity, 0)
			offered := [classes]float64{Quorum: 0.4 * capacity, Renewals: 0.1 * capacity}
			offered[excess] = capacity
			m.run(300*ms, offered)
			o := m.run(3*time.Second, offered)
			if !near(float64(m.load.Capacity), capacity*megabyte) || o.quorumWait > 12*ms {
				t.Errorf("%v MB/s, class %d: the quorum waited %v, and the load is %+v", capacity, excess, o.quorumWait, m.load)
			}
			if !near(o.sent[Renewals], offered[Renewals]) || o.sent[excess] < 0.4*capacity {
				t.Errorf("%v MB/s, class %d: the classes sent %.1f", capacity, excess, o.sent)
			}
			if waits := m.load.AnswerWait > time.Second; waits != (excess == Answers) {
				t.Errorf("%v MB/s, class %d: answers wait %v", capacity, excess, m.load.AnswerWait)
			}
		}
	}
}

func TestTheRateFollowsALinkThatNarrowsAndMends(t *testing.T) {
	m := newMachine(125, 0)
	offered := [classes]float64{Quorum: 4, Answers: 40}
	m.run(time.Second, offered)
	m.capacity = 12 * megabyte
	if m.run(time.Second, offered); !near(float64(m.load.Capacity), m.capacity) || m.load.Carried < 40*megabyte {
		t.Errorf("once narrow: %+v", m.load)
	}
	m.capacity = 125 * megabyte
	if m.run(time.Second, offered); m.Pacing() && m.load.Rate < 100*megabyte {
		t.Errorf("a second after it mended: %+v", m.load)
	}
}

func TestTheOwnerStandsAsideOnceNothingWaitsAndRemembersTheCapacity(t *testing.T) {
	m := newMachine(25, 0)
	m.run(time.Second, [classes]float64{Quorum: 5, Answers: 40})
	if m.run(lapseAfter+100*ms, [classes]float64{Quorum: 5}); m.Pacing() || !near(float64(m.load.Capacity), m.capacity) {
		t.Errorf("%+v", m.load)
	}
}

func TestADeviceThatStopsForAMomentIsNotTakenForANarrowOne(t *testing.T) {
	for stop := 10 * ms; stop <= 100*ms; stop += 2 * ms {
		m := newMachine(125, 0)
		offered := [classes]float64{Quorum: 30, Answers: 40}
		m.run(time.Second, offered)
		m.capacity = 0
		m.run(stop, offered)
		m.capacity = 125 * megabyte
		m.seen = func(load Load) {
			if load.Capacity > 0 && Wider*float64(load.Capacity) < m.capacity {
				t.Fatalf("after a stop of %v: %+v", stop, load)
			}
		}
		m.run(400*ms, offered)
	}
}

func TestAcknowledgementsInClumpsDoNotMakeALinkLookNarrowerThanItWas(t *testing.T) {
	for every := 31 * ms; every < 130*ms; every += 7 * ms {
		m := newMachine(12, 0)
		m.acksLate = func(now time.Duration) bool { return now%every < 25*ms }
		m.seen = func(load Load) {
			if c := float64(load.Capacity); c > 0 && Wider*c <= float64(load.Carried) || load.Carried > 14*megabyte {
				t.Fatalf("held up every %v: %+v", every, load)
			}
		}
		m.run(time.Second, [classes]float64{Quorum: 11.3})
		m.run(2*time.Second, [classes]float64{Quorum: 9, Answers: 6})
	}
}

// The markers that went just before the burst are acknowledged one by one, and nothing shows that the burst is leaving.
func TestABurstOfAnswersBetweenTwoMarkersIsNotTakenForANarrowLink(t *testing.T) {
	m := newMachine(25, 0)
	offered := [classes]float64{Quorum: 6, Answers: 8}
	m.run(time.Second+tick, offered)
	m.seen = func(load Load) {
		if load.Capacity > 0 && Wider*float64(load.Capacity) < m.capacity {
			t.Fatalf("%+v", load)
		}
	}
	for i := range 1500 {
		if m.write(Answers, packetBytes, nil); i%50 == 0 {
			m.write(Quorum, 1000, m.peers[i/50%4])
		}
	}
	for _, peer := range m.peers[:4] {
		m.write(Quorum, 50_000, peer)
	}
	m.run(time.Second, offered)
}

func TestAStatedRateIsNeverExceededButMayProveTooHigh(t *testing.T) {
	offered := [classes]float64{Quorum: 4, Answers: 100}
	m := newMachine(1000, 25*megabyte)
	if o := m.run(2*time.Second, offered); !near(o.sent[Quorum]+o.sent[Answers], underShare*25) || o.quorumWait > ms {
		t.Errorf("on a wider link: %+v", o)
	}
	m.capacity = 12 * megabyte
	m.run(time.Second, offered)
	if o := m.run(time.Second, offered); o.quorumWait > 12*ms {
		t.Errorf("on a narrower one: %+v", o)
	}
}

func TestACatchUpThatIsKeptWaitingComesToOutrunTheWrites(t *testing.T) {
	m := newMachine(25, 0)
	offered := [classes]float64{Quorum: 5, Answers: 30, CatchUp: 30, Spare: 30}
	m.run(300*ms, offered)
	early := m.run(time.Second, offered)
	m.run(catchUpPatience, offered)
	late := m.run(time.Second, offered)
	if early.sent[CatchUp] > 2 || late.sent[CatchUp] < 10 || late.sent[Spare] > 2 || late.sent[Spare] < 0.5 {
		t.Errorf("at first the classes sent %.1f, and later %.1f", early.sent, late.sent)
	}
}

// intakeRate returns the megabytes a second of writes that an Intake lets go, to be sent four times by one link.
func intakeRate(own, leader Load, byThis, byLeader int) float64 {
	var i Intake
	sent := 0
	for now := tick; now <= time.Second; now += tick {
		i.Step(own, leader, 4, now)
		if room := min(i.Room(), 25_000); room > 0 {
			i.Sent(room, byThis, byLeader)
			sent += room
		} else if i.ReviewAt() <= now {
			return math.NaN()
		}
	}
	return float64(sent) / megabyte
}

func TestWritesGetWhatTheLinksThatCarryThemAllow(t *testing.T) {
	link := func(wait time.Duration) Load { return Load{Rate: 40 * megabyte, QuorumWait: wait} }
	for name, test := range map[string]struct{ got, want float64 }{
		"no link is full":             {intakeRate(Load{}, Load{}, 4, 0), 100},
		"its own has no queue":        {intakeRate(link(0), Load{}, 4, 0), 10},
		"its own has a long one":      {intakeRate(link(mostBacklog), Load{}, 4, 0), 10 * leastIntake},
		"answers wait for it":         {intakeRate(Load{Rate: 40 * megabyte, AnswerWait: 2 * leaderIntakeWait}, Load{}, 4, 0), 10 * leastIntake},
		"the leader must send them":   {intakeRate(Load{}, link(leaderIntakeWait/2), 1, 4), 2.5},
		"the leader need not, though": {intakeRate(Load{}, link(mostBacklog), 4, 0), 100},
	} {
		if !near(test.got, test.want) {
			t.Errorf("%s: %.1f MB/s, want %v", name, test.got, test.want)
		}
	}
}

func TestLimitsAgree(t *testing.T) {
	sum := 0.0
	for _, floor := range floors() {
		sum += floor
	}
	if len(floors()) != int(classes) || sum+leastIntake >= 1 || sum-floors()[CatchUp]+mostCatchUp >= 1 {
		t.Error("the floors add up to more than the link")
	}
	if fullWindow < 5*LookEvery || mostMarks*LookEvery < 2*mostBacklog || leaderIntakeWait >= mostBacklog {
		t.Error("a window is too short for what it must span")
	}
}

package linkowner

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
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
	// The device's count is not brought up to date while countLate says so. Each look is shown to seen.
	countLate func(now time.Duration) bool
	seen      func(Load)
	// beforeLook may change what the kernel says of the peers.
	beforeLook func()

	waiting   [classes]float64 // bytes that each class has yet to send
	traffic   Traffic
	uncounted int64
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
	m := &machine{Owner: New(stated), capacity: capacity * megabyte, now: time.Second, seen: func(Load) {}, beforeLook: func() {}}
	for range 5 { // The last is for catching up.
		m.peers = append(m.peers, new(Connection))
	}
	return m
}

func (m *machine) write(class Class, bytes int, to *Connection) {
	m.Spend(class, OnWire(bytes), m.now)
	m.device = append(m.device, packet{bytes, to, m.now})
	m.traffic.Written += int64(OnWire(bytes))
	if to == nil {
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
			m.uncounted += int64(OnWire(p.bytes))
			if p.to != nil {
				p.to.Progress.InDevice -= uint64(p.bytes)
				o.quorumWait = max(o.quorumWait, m.now-p.at)
			}
		}
		m.credit = min(m.credit, 0)
		if m.countLate == nil || !m.countLate(m.now) {
			m.traffic.Left, m.uncounted = m.traffic.Left+m.uncounted, 0
		}
		if m.now%LookEvery == 0 {
			m.beforeLook()
			m.load, m.traffic = m.Look(m.traffic, m.peers[:4], m.now), Traffic{}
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
	if m.run(time.Second, offered); m.load.AnswerWait > 0 || m.Pacing() && m.load.Rate < 100*megabyte {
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

func TestCountsInClumpsDoNotMakeALinkLookNarrowerThanItWas(t *testing.T) {
	for every := 31 * ms; every < 130*ms; every += 7 * ms {
		m := newMachine(12, 0)
		m.countLate = func(now time.Duration) bool { return now%every < 25*ms }
		m.seen = func(load Load) {
			if c := float64(load.Capacity); c > 0 && Wider*c <= float64(load.Carried) || load.Carried > 14*megabyte {
				t.Fatalf("held up every %v: %+v", every, load)
			}
		}
		m.run(time.Second, [classes]float64{Quorum: 11.3})
		m.run(2*time.Second, [classes]float64{Quorum: 9, Answers: 6})
	}
}

func TestABurstOfAnswersBetweenTwoLooksIsNotTakenForANarrowLink(t *testing.T) {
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

// requireTrueReadings fails the test at any reading that is clearly not the link's.
func (m *machine) requireTrueReadings(t *testing.T) {
	m.seen = func(load Load) {
		if c := float64(load.Capacity); c > 0 && !near(c, m.capacity) || float64(load.Carried) > 1.1*m.capacity {
			t.Fatalf("at %v, on a link of %.0f: %+v", m.now, m.capacity, load)
		}
	}
}

// readSlowly has answers wait in sockets for a second, and then fill the link while nothing is written.
func (m *machine) readSlowly() (quorumWait time.Duration) {
	offered := [classes]float64{Quorum: 2}
	m.run(time.Second, offered)
	m.traffic.Written += 12 * megabyte
	m.run(time.Second, offered)
	for range 300 {
		for len(m.device) < 400 {
			m.device = append(m.device, packet{packetBytes, nil, m.now})
		}
		quorumWait = m.run(3*ms, offered).quorumWait
	}
	return quorumWait
}

func TestAQueueThatSlowReadersMakeIsKnownToBeLoad(t *testing.T) {
	m := newMachine(12, 0)
	var err error
	if waited := m.readSlowly(); m.load.QuorumWait < waited/2 {
		err = fmt.Errorf("the quorum waited %v, of which the owner explains %v", waited, m.load.QuorumWait)
	}
	knownbug.Expect(t, "B1922", "the owner explains", err)
}

// B1920.
func TestAnswersThatWaitForSlowReadersDoNotChangeTheMeasure(t *testing.T) {
	m := newMachine(12, 0)
	m.requireTrueReadings(t)
	m.readSlowly()
	if m.load.Capacity == 0 {
		t.Errorf("the full link was not measured: %+v", m.load)
	}
}

// B1921. Each look finds one packet on its way out, which is being sent again. Its memory is more than its data.
func TestPacketsThatAreSentAgainAreNoQueue(t *testing.T) {
	const overhead = 900
	m := newMachine(125, 0)
	m.run(time.Second, [classes]float64{Quorum: 10, Answers: 30})
	m.beforeLook = func() {
		for _, c := range m.peers {
			c.PacketOverhead = overhead
			c.Progress = Progress{Sent: c.Progress.Sent + 200, Packets: c.Progress.Packets + 1, InDevice: 200 + overhead}
		}
	}
	if o := m.run(time.Second, [classes]float64{Answers: 3}); o.everPaced || m.load.Capacity > 0 {
		t.Errorf("%+v, and %+v", o, m.load)
	}
}

func TestADeviceThatCountsOnceASecondIsMeasuredTruly(t *testing.T) {
	m := newMachine(12, 0)
	m.requireTrueReadings(t)
	m.countLate = func(now time.Duration) bool { return now%time.Second != 0 }
	if m.run(4*time.Second, [classes]float64{Quorum: 5, Answers: 7}); m.load.Capacity == 0 {
		t.Errorf("the full link was not measured: %+v", m.load)
	}
}

func TestAMeasureThatIsFarTooLowHoldsClientsBackForAboutASecond(t *testing.T) {
	for _, low := range []float64{0.6, 5, 25} {
		m := newMachine(low, 0)
		m.run(time.Second, [classes]float64{Quorum: low / 2, Answers: low})
		m.capacity = 125 * megabyte
		mended, heldUntil := m.now, m.now
		m.seen = func(load Load) {
			if load.Rate > 0 && load.Rate < 100*megabyte {
				heldUntil = m.now
			}
		}
		m.run(3*time.Second, [classes]float64{Quorum: low / 2, Answers: 60})
		if heldUntil == mended || heldUntil-mended > 1200*ms {
			t.Errorf("from %v MB/s, clients were held back for %v", low, heldUntil-mended)
		}
	}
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

func TestACatchUpGetsItsDemandUpToHalfOfAFullLink(t *testing.T) {
	for _, test := range []struct{ demand, least, most float64 }{{0, 0.5, 2}, {6, 5.4, 6.6}, {30, 10, 13}} {
		m := newMachine(25, 0)
		m.SetCatchUpDemand(test.demand * megabyte)
		offered := [classes]float64{Quorum: 5, Answers: 30, CatchUp: 30, Spare: 30}
		m.run(300*ms, offered)
		if o := m.run(time.Second, offered); o.sent[CatchUp] < test.least || o.sent[CatchUp] > test.most || o.sent[Spare] > 2 || o.sent[Spare] < 0.5 {
			t.Errorf("with a demand of %v, the classes sent %.1f", test.demand, o.sent)
		}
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
	if FullWindow < 5*LookEvery || leaderIntakeWait >= mostBacklog {
		t.Error("a window is too short for what it must span")
	}
}

package sim

import (
	"testing"
	"time"
)

// saveMachine copies a machine's disk and memory, and returns a function that puts both back. A process cannot be copied,
// so one that is to run on is replaced by a process that is confirmed from its start.
func saveMachine(m *Machine) (restore func(runsOn bool)) {
	disk, record := m.copyDisk(m.Disk), m.record
	return func(runsOn bool) {
		m.Replace(disk)
		m.record = record
		m.start(runsOn)
	}
}

var restoredProcesses = map[string]bool{"its process runs on": true, "its process restarts": false}

func TestAMachineRestoredWithItsMemoryElectsNobodyWhoHeardItsLaterLife(t *testing.T) {
	for name, runsOn := range restoredProcesses {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{Replicas: 3, Records: true})
			s := seats(c)
			c.Link(s[0], s[2]).Cut = true
			c.Run(10 * ms)
			restore := saveMachine(s[1])
			value := mustPut(t, c, s[0], 1)
			c.Run(100 * ms) // Seat 2 hears seat 1's reports, and no detour brings it the write yet.
			s[0].PowerOff()
			c.Link(s[0], s[2]).Cut = false
			restore(runsOn)
			requireNoLeaderUntilAllReturn(t, c, value, s[1], s[2])
		})
	}
}

// B2432.
func TestARestartedPeerStillKnowsThatAMachineHasGoneBack(t *testing.T) {
	for name, runsOn := range restoredProcesses {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{Replicas: 3, Records: true})
			s := seats(c)
			c.Link(s[0], s[2]).Cut = true
			c.Run(10 * ms)
			restore := saveMachine(s[1])
			value := mustPut(t, c, s[0], 1)
			c.Run(300 * ms) // Seat 2 hears seat 1's reports, and no detour brings it the write yet.
			s[0].PowerOff()
			c.Link(s[0], s[2]).Cut = false
			s[2].Kill()
			s[2].Start()
			restore(runsOn)
			requireNoLeaderUntilAllReturn(t, c, value, s[1], s[2])
		})
	}
}

func TestAMachineRestoredWithItsMemoryCatchesUpBesideALeader(t *testing.T) {
	for name, runsOn := range restoredProcesses {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{Replicas: 3, Records: true})
			s := seats(c)
			restore := saveMachine(s[1])
			value := mustPut(t, c, s[0], 1)
			c.Run(time.Second)
			restore(runsOn)
			within(t, c, 5*time.Second, "the return", c.Whole)
			c.Run(time.Second)
			requireValue(t, c, 1, value)
		})
	}
}

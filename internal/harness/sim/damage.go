package sim

import (
	"slices"
	"strings"

	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A start may find damage only if a bit was flipped, or if it concerns checkpoints that the
// replica gave up for a copy of the state which never ended.

const damageCheck = "a torn write is not damage"

func (m *Machine) checkDamage(damage []string) {
	if len(damage) == 0 {
		// A hollow history can also be copied from another disk that was damaged.
		if m.store.LacksHistory() && m.flips == 0 && m.c.Reached["damage found"] == 0 {
			m.c.fail("the log makes up for lean checkpoints", "%s lacks history", m.name)
		}
		m.endExcuse()
		return
	}
	m.c.Reached["damage found"]++
	elsewhere := slices.ContainsFunc(damage, func(report string) bool { return !strings.Contains(report, "checkpoint") })
	discarded := slices.Contains(m.chainless, m.Disk) && !elsewhere
	if m.flips == 0 && !discarded {
		m.c.fail(damageCheck, "%s: %q", m.name, damage)
	}
}

// noteChunk is told of each attempt to write part of a checkpoint.
func (m *Machine) noteChunk(chunk checkpointer.Chunk, err error) {
	m.checkpointBytes += len(chunk.Data)
	if chunk.Discard {
		m.c.Reached["checkpoints discarded"]++
		m.chainless = append(m.chainless, m.Disk)
	}
	switch {
	case err != nil:
	case chunk.Action == checkpointer.Abandon:
		m.c.Reached["lean checkpoint given up"]++
	case chunk.Action == checkpointer.Write && chunk.Commit != nil:
		m.endExcuse()
	}
}

func (m *Machine) endExcuse() {
	m.chainless = slices.DeleteFunc(m.chainless, func(d *vfs.Mem) bool { return d == m.Disk })
}

// copyDisk clones one of the machine's disks, with its excuse.
func (m *Machine) copyDisk(disk *vfs.Mem) *vfs.Mem {
	clone := disk.Clone()
	if slices.Contains(m.chainless, disk) {
		m.chainless = append(m.chainless, clone)
	}
	return clone
}
